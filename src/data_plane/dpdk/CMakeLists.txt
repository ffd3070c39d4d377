ipsecgw_add_module(dpdk DEPENDS ipsecgw_packet_io ${CMAKE_DL_LIBS}
                   TEST_DEPENDS ipsecgw_packet_io_testing ipsecgw_packet_testing)

# Only a process with `data_path: dpdk` loads this module. DPDK's shared build would load every
# installed driver, and some of those take devices that no allow list names. See journal/dpdk-ports.md.
set(dpdk_archives
    net_af_packet net_bnxt net_e1000 net_ena net_gve net_i40e net_iavf net_ice net_igc net_ixgbe
    net_memif net_virtio net_vmxnet3 common_iavf mempool_ring bus_pci bus_vdev
    security cryptodev ethdev hash kvargs mbuf mempool meter net pci rcu ring telemetry timer eal)
list(TRANSFORM dpdk_archives REPLACE ".+" "-l:librte_\\0.a")
add_library(ipsecgw-dpdk MODULE driver/buffer_stack.cc driver/dpdk_driver.cc
                                driver/unique_fanout.cc)
target_include_directories(ipsecgw-dpdk SYSTEM PRIVATE ${dpdk_INCLUDE_DIRS})
target_compile_options(ipsecgw-dpdk PRIVATE ${dpdk_CFLAGS_OTHER})
target_link_libraries(ipsecgw-dpdk PRIVATE ipsecgw_options Threads::Threads
                      -Wl,--whole-archive ${dpdk_archives} -Wl,--no-whole-archive
                      bsd jansson numa)
target_link_options(ipsecgw-dpdk PRIVATE -Wl,--as-needed,--exclude-libs=ALL,-z,relro,-z,now
                    -Wl,--wrap=setsockopt)
set_target_properties(ipsecgw-dpdk PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/ipsecgw)
add_dependencies(ipsecgw_dpdk ipsecgw-dpdk)
