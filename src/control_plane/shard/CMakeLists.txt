ipsecgw_add_module(shard SUBDIRECTORIES remote_access
                   DEPENDS ipsecgw_bgp ipsecgw_connection_log ipsecgw_ike ipsecgw_packet
                           ipsecgw_radius ipsecgw_store
                   TEST_DEPENDS ipsecgw_ike_testing ipsecgw_radius_testing ipsecgw_scheduler
                                ipsecgw_store_testing
                   TEST_SHARDS 6)
