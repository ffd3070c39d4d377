// The layout of the maps of xdp_filter.bpf.c. This header is both C and C++.
#pragma once

enum {
  xdp_max_queue_count = 256,
  xdp_max_rule_count = 4,
  xdp_max_frame_size = 1792,
};

// Fields are in network byte order. A zero address or port matches any.
struct XdpMapRule {
  unsigned int address[4];
  unsigned short port;
  unsigned char ip_version;  // Zero in an unused rule.
  unsigned char protocol;
};

struct XdpQueueRules {
  struct XdpMapRule rules[xdp_max_rule_count];
  unsigned short mac_address[3];
};
