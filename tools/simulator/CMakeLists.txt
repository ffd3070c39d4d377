ipsecgw_add_module(simulator DEPENDS ipsecgw_controller ipsecgw_node_testing ipsecgw_peer
                   ipsecgw_scheduler_testing ipsecgw_frontend ipsecgw_ike_testing
                   TEST_SHARDS 8)

add_executable(ipsecgw-sim main.cc)
target_link_libraries(ipsecgw-sim PRIVATE ipsecgw_simulator CLI11::CLI11)
