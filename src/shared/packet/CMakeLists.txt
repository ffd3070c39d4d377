ipsecgw_add_module(packet DEPENDS ipsecgw_common absl::function_ref absl::inlined_vector)
