ipsecgw_add_module(cli DEPENDS ipsecgw_api ipsecgw_controller ipsecgw_frontend
                   ipsecgw_deployment ipsecgw_local_cluster ipsecgw_node ipsecgw_restore
                   CLI11::CLI11)

add_executable(ipsecgw main.cc)
target_link_libraries(ipsecgw PRIVATE ipsecgw_cli ipsecgw_monotonic_wait ipsecgw_wipe_on_free)
