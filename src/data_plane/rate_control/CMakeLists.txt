ipsecgw_add_module(rate_control DEPENDS ipsecgw_capacity ipsecgw_esp ipsecgw_packet_io
                   TEST_DEPENDS ipsecgw_packet_io_testing)
