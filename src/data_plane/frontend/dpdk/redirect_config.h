// What redirect_program.bpf.c shares with EdgeRedirect. This header is both C and C++.
#pragma once

#include "../direct/steering_program_maps.h"

struct RedirectConfig {
  __s64 lease_expiry_time;  // From then on, the program ignores every packet.
  __u32 link_index;
  __u32 max_packet_size;
  __u8 mac_address[8];  // The port's, and two zeros.
  struct SteeringSide sides[steering_side_count];
};
