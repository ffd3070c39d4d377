cmake_minimum_required(VERSION 3.25)
project(ipsecgw VERSION 0.6.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

set(IPSECGW_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty for none")
if(IPSECGW_SANITIZERS)
  add_compile_options(-fsanitize=${IPSECGW_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${IPSECGW_SANITIZERS})
endif()
option(IPSECGW_FUZZERS "Build the libFuzzer targets; needs clang and coverage instrumentation")

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/unity.cmake)
include(cmake/targets.cmake)

file(GLOB module_lists CONFIGURE_DEPENDS
     proto/CMakeLists.txt src/*/*/CMakeLists.txt tools/*/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()
add_subdirectory(packaging)
