ipsecgw_add_module(membership DEPENDS ipsecgw_ledger ipsecgw_store
                   TEST_DEPENDS ipsecgw_scheduler_testing TEST_SHARDS 4)
