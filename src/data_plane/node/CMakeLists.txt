ipsecgw_add_module(node SUBDIRECTORIES adapters packet_path
                   DEPENDS ipsecgw_dpdk ipsecgw_edge_probes ipsecgw_rate_control ipsecgw_rpc ipsecgw_transfer
                   TEST_DEPENDS ipsecgw_packet_io_testing ipsecgw_packet_testing ipsecgw_rpc_testing ipsecgw_scheduler
                                ipsecgw_store_testing
                   TEST_SHARDS 4)
