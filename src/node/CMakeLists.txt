ipsecgw_add_module(node DEPENDS ipsecgw_capacity ipsecgw_rpc ipsecgw_transfer
                   TEST_DEPENDS ipsecgw_packet_io_testing ipsecgw_rpc_testing ipsecgw_scheduler
                                ipsecgw_store_testing)
