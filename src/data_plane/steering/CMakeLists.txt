ipsecgw_add_module(steering DEPENDS ipsecgw_edge_probes ipsecgw_rate_control ipsecgw_rpc
                   TEST_DEPENDS ipsecgw_controller ipsecgw_packet_testing ipsecgw_store_testing
                   TEST_SHARDS 4)
