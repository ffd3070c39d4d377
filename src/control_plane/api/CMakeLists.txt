ipsecgw_add_module(api SUBDIRECTORIES access fields http
                   DEPENDS ipsecgw_dashboard ipsecgw_device_config ipsecgw_ike ipsecgw_scheduler
                   ipsecgw_shard absl::time Boost::url OpenSSL::SSL TEST_DEPENDS ipsecgw_scheduler_testing)
