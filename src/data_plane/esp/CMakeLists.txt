ipsecgw_add_module(esp DEPENDS ipsecgw_crypto ipsecgw_packet absl::inlined_vector)
