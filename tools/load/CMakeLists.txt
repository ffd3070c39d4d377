ipsecgw_add_module(load DEPENDS ipsecgw_capacity ipsecgw_scenario CLI11::CLI11)

add_executable(ipsecgw-load main.cc)
target_link_libraries(ipsecgw-load PRIVATE ipsecgw_load)
