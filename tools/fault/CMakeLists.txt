ipsecgw_add_module(fault DEPENDS ipsecgw_local_cluster nftables)

foreach(source clock_offset sync_delay)
  string(REPLACE _ - target ipsecgw-${source})
  add_library(${target} MODULE preload/${source}.cc)
  target_link_libraries(${target} PRIVATE ipsecgw_options)
  set_target_properties(${target} PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/ipsecgw)
  add_dependencies(ipsecgw_fault ${target})
endforeach()
