ipsecgw_add_module(simulator DEPENDS ipsecgw_controller ipsecgw_node_testing ipsecgw_peer
                   ipsecgw_scheduler_testing ipsecgw_frontend ipsecgw_ike_testing
                   TEST_SHARDS 8)

# Under ASan, these cases take longer than all other unit tests together.
foreach(index RANGE 7)
  set_tests_properties(simulator_test_${index} PROPERTIES ENVIRONMENT GTEST_FILTER=-Long*)
endforeach()
add_test(NAME simulator_test_long COMMAND simulator_test --gtest_filter=Long*)
set_tests_properties(simulator_test_long PROPERTIES LABELS long)

add_executable(ipsecgw-sim main.cc)
target_link_libraries(ipsecgw-sim PRIVATE ipsecgw_simulator CLI11::CLI11)
