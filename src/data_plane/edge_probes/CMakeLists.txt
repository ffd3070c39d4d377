ipsecgw_add_module(edge_probes DEPENDS ipsecgw_packet_io ipsecgw_rpc
                   TEST_DEPENDS ipsecgw_packet_io_testing ipsecgw_packet_testing)
