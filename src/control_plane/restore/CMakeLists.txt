ipsecgw_add_module(restore DEPENDS ipsecgw_scheduler ipsecgw_store_admin
                   TEST_DEPENDS ipsecgw_scheduler_testing)
