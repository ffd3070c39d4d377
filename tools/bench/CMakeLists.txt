ipsecgw_add_module(bench SUBDIRECTORIES bypass DEPENDS ipsecgw_load)

add_executable(ipsecgw-bench main.cc)
target_link_libraries(ipsecgw-bench PRIVATE ipsecgw_bench CLI11::CLI11)
