ipsecgw_add_module(scheduler
                   DEPENDS ipsecgw_catalog ipsecgw_membership ipsecgw_placement
                   TEST_DEPENDS ipsecgw_ledger_testing ipsecgw_store_testing TEST_SHARDS 6)
