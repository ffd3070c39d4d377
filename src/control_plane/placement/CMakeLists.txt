ipsecgw_add_module(placement DEPENDS ipsecgw_capacity ipsecgw_ike ipsecgw_packet ipsecgw_store
                   TEST_DEPENDS ipsecgw_scheduler_testing)
