ipsecgw_add_module(rpc DEPENDS ipsecgw_crypto ipsecgw_server absl::synchronization PkgConfig::grpc)

# In an executable that links this library, a step of the system clock does not stop gRPC's timers.
add_library(ipsecgw_monotonic_wait INTERFACE)
target_sources(ipsecgw_monotonic_wait INTERFACE abseil/monotonic_wait.cc)
target_link_libraries(ipsecgw_monotonic_wait INTERFACE absl::synchronization absl::time)
target_link_libraries(rpc_test PRIVATE ipsecgw_monotonic_wait)
