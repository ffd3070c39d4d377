ipsecgw_add_module(common DEPENDS ipsecgw_proto
  absl::btree absl::flat_hash_map absl::flat_hash_set absl::strings Boost::headers fmt::fmt
  nlohmann_json::nlohmann_json OpenSSL::Crypto spdlog::spdlog Threads::Threads tl::expected
  PkgConfig::yaml ${ICU_COMMON_LIBRARY})
target_compile_definitions(ipsecgw_common PRIVATE IPSECGW_VERSION="${PROJECT_VERSION}")

# An executable that links this library overwrites freed memory. Sanitizers bring their own allocator.
add_library(ipsecgw_wipe_on_free INTERFACE)
if(NOT IPSECGW_SANITIZERS)
  target_sources(ipsecgw_wipe_on_free INTERFACE allocator/wipe_on_free.cc)
  target_link_libraries(ipsecgw_wipe_on_free INTERFACE ${JEMALLOC_LIBRARY})
endif()
