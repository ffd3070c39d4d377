ipsecgw_add_module(controller
  DEPENDS ipsecgw_scheduler ipsecgw_shard ipsecgw_store
  TEST_DEPENDS ipsecgw_store_testing)
