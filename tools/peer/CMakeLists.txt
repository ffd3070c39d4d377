ipsecgw_add_module(peer DEPENDS ipsecgw_bgp ipsecgw_checker ipsecgw_esp ipsecgw_ike ipsecgw_packet_io
                   TEST_DEPENDS ipsecgw_ike_testing)
