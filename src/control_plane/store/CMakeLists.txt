ipsecgw_add_module(store DEPENDS ipsecgw_common ipsecgw_crypto ipsecgw_rpc ZLIB::ZLIB
                   TEST_DEPENDS ipsecgw_rpc_testing)
