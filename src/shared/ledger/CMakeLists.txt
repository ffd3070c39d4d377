ipsecgw_add_module(ledger DEPENDS ipsecgw_common ipsecgw_crypto ipsecgw_packet
                   TEST_DEPENDS ipsecgw_packet_testing)
