ipsecgw_add_module(fault DEPENDS ipsecgw_local_cluster nftables)

add_library(ipsecgw-clock-offset MODULE preload/clock_offset.cc)
target_link_libraries(ipsecgw-clock-offset PRIVATE ipsecgw_options)
set_target_properties(ipsecgw-clock-offset PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/ipsecgw)
add_dependencies(ipsecgw_fault ipsecgw-clock-offset)
