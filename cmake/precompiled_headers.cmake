# Library headers take two thirds of the time of an unoptimized compilation. The release build does
# not precompile them, so it and clang-tidy still report a missing #include. See
# journal/test-reliability.md.
option(IPSECGW_PRECOMPILE_HEADERS "Precompile library headers; needs clang")

if(IPSECGW_PRECOMPILE_HEADERS)
  file(CONFIGURE OUTPUT empty.cc CONTENT "")
  foreach(kind library test)
    add_library(${kind}_headers OBJECT ${PROJECT_BINARY_DIR}/empty.cc)
    target_link_libraries(${kind}_headers PRIVATE fmt::fmt)
    target_precompile_headers(
      ${kind}_headers PRIVATE
      <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory> <optional> <set> <span>
      <string> <thread> <variant> <vector> <absl/container/btree_map.h>
      <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
      <absl/container/inlined_vector.h> <fmt/format.h> <google/protobuf/extension_set.h>
      <google/protobuf/generated_message_bases.h> <google/protobuf/map_field_inl.h>
      <nlohmann/json.hpp> <tl/expected.hpp>)
  endforeach()
  target_link_libraries(test_headers PRIVATE GTest::gmock)
  target_compile_options(test_headers PRIVATE -O0)
  target_precompile_headers(test_headers PRIVATE <gmock/gmock.h>)
endif()

# ipsecgw_use_precompiled_headers(TARGET library|test)
function(ipsecgw_use_precompiled_headers target kind)
  if(IPSECGW_PRECOMPILE_HEADERS)
    target_precompile_headers(${target} REUSE_FROM ${kind}_headers)
  endif()
endfunction()
