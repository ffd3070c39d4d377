// The layout of the maps of xdp_filter.bpf.c. This header is both C and C++.
// Front ends of different versions share the maps by name, so a layout never changes.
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

struct XdpQueueBinding {
  unsigned int interface_index;                  // Zero for a queue of version 0.2.0.
  unsigned char rule_sides[xdp_max_rule_count];  // The IngressSide of each XdpMapRule.
};
