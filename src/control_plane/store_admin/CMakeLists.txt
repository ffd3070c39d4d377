ipsecgw_add_module(store_admin DEPENDS ipsecgw_ike ipsecgw_migration ipsecgw_store
                   TEST_DEPENDS ipsecgw_common_testing)
