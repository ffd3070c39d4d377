ipsecgw_add_module(scheduler SUBDIRECTORIES membership placement
                   DEPENDS ipsecgw_capacity ipsecgw_ike ipsecgw_ledger ipsecgw_store
                   TEST_DEPENDS ipsecgw_ledger_testing ipsecgw_store_testing TEST_SHARDS 6)
