add_library(ipsecgw_options INTERFACE)
target_include_directories(ipsecgw_options INTERFACE
                           ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tools)
# Designated initializers omit fields on purpose, so missing-field-initializers is off. GCC takes the
# files of a batch for headers, so subobject-linkage is off.
target_compile_options(ipsecgw_options INTERFACE
                       -Wall -Wextra -Wconversion -Wno-sign-conversion -Wnon-virtual-dtor
                       -Wno-missing-field-initializers -Werror
                       $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)

add_custom_target(fuzzers)

# ipsecgw_add_fuzzer(SOURCE library...)
#
# Without IPSECGW_FUZZERS the source is only compiled, so that clang-tidy and GCC still check it.
function(ipsecgw_add_fuzzer source)
  cmake_path(GET source STEM name)
  if(IPSECGW_FUZZERS)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})
    add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=20000 -max_total_time=5)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE ipsecgw_fuzz ${ARGN})
  ipsecgw_use_precompiled_headers(${name} library)
endfunction()

# ipsecgw_add_test_shards(EXECUTABLE SHARD_COUNT)
function(ipsecgw_add_test_shards executable shard_count)
  if(NOT shard_count)
    add_test(NAME ${executable} COMMAND ${executable} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    return()
  endif()
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${executable}_${index} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
             COMMAND env GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=${index}
                     $<TARGET_FILE:${executable}>)
  endforeach()
endfunction()

# ipsecgw_add_module(NAME [SUBDIRECTORIES directory...] [DEPENDS target...]
#                    [TEST_DEPENDS target...] [TEST_SHARDS count])
#
# Defines these targets from the files of the current directory and of SUBDIRECTORIES:
#   ipsecgw_NAME          library of *.cc, without main.cc and the files below
#   ipsecgw_NAME_testing  library of testing/*: test doubles that other modules may use
#   NAME_test             GoogleTest executable of *_test.cc, which CTest runs as count processes
#   NAME_benchmark        Google Benchmark executable of *_benchmark.cc
#   X_fuzzer              libFuzzer executable of each X_fuzzer.cc (see tools/fuzz/fuzz_target.h)
function(ipsecgw_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "TEST_SHARDS" "SUBDIRECTORIES;DEPENDS;TEST_DEPENDS")
  set(patterns *.cc *.h)
  foreach(directory IN LISTS module_SUBDIRECTORIES)
    list(APPEND patterns ${directory}/*.cc ${directory}/*.h)
  endforeach()
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  file(GLOB testing_sources CONFIGURE_DEPENDS testing/*.cc testing/*.h)
  foreach(kind test benchmark fuzzer)
    set(${kind}_sources ${sources})
    list(FILTER ${kind}_sources INCLUDE REGEX "_${kind}\\.cc$")
  endforeach()
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|_fuzzer|/main)\\.cc$")

  add_library(ipsecgw_${name} STATIC)
  ipsecgw_add_batched_sources(ipsecgw_${name} ${sources})
  set_target_properties(ipsecgw_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(ipsecgw_${name} PUBLIC ipsecgw_options ${module_DEPENDS})
  ipsecgw_use_precompiled_headers(ipsecgw_${name} library)

  set(test_libraries ipsecgw_${name} ${module_TEST_DEPENDS})
  if(testing_sources)
    add_library(ipsecgw_${name}_testing STATIC)
    ipsecgw_add_batched_sources(ipsecgw_${name}_testing ${testing_sources})
    set_target_properties(ipsecgw_${name}_testing PROPERTIES LINKER_LANGUAGE CXX)
    target_link_libraries(ipsecgw_${name}_testing PUBLIC ${test_libraries})
    ipsecgw_use_precompiled_headers(ipsecgw_${name}_testing library)
    set(test_libraries ipsecgw_${name}_testing)
  endif()
  if(test_sources)
    add_executable(${name}_test)
    ipsecgw_add_batched_sources(${name}_test ${test_sources})
    ipsecgw_use_precompiled_headers(${name}_test test)
    # Optimizing GoogleTest's macros takes longer than running them.
    target_compile_options(${name}_test PRIVATE -O0 -U_FORTIFY_SOURCE)
    target_link_libraries(${name}_test PRIVATE
                          ${test_libraries} GTest::gmock GTest::gtest_main ${RAPIDCHECK_LIBRARY})
    ipsecgw_add_test_shards(${name}_test "${module_TEST_SHARDS}")
  endif()
  if(benchmark_sources)
    add_executable(${name}_benchmark ${benchmark_sources})
    target_link_libraries(${name}_benchmark PRIVATE ${test_libraries} benchmark::benchmark_main)
  endif()
  foreach(source IN LISTS fuzzer_sources)
    ipsecgw_add_fuzzer(${source} ${test_libraries})
  endforeach()
endfunction()

# ipsecgw_embed_bpf_object(TARGET SOURCE)
#
# Compiles SOURCE, a file NAME.bpf.c, and adds the result to TARGET as the symbols NAME_object and
# NAME_object_size.
function(ipsecgw_embed_bpf_object target source)
  cmake_path(GET source STEM name)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  add_custom_command(
    OUTPUT ${object} DEPENDS ${source} DEPFILE ${object}.d
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Wextra -Werror -MD -MF ${object}.d
            -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
            -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${object})
  # A command of its own, because ccache does not see the file that .incbin reads.
  set(assembly ${PROJECT_SOURCE_DIR}/cmake/embed_file.S)
  add_custom_command(
    OUTPUT ${name}_object.o DEPENDS ${object} ${assembly} VERBATIM
    COMMAND ${CMAKE_C_COMPILER} -DFILE_PATH="${object}" -DDATA_SYMBOL=${name}_object
            -DSIZE_SYMBOL=${name}_object_size -c ${assembly} -o ${name}_object.o)
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${name}_object.o)
endfunction()

# ipsecgw_embed_files(TARGET PATTERN)
#
# Lets TARGET include embedded_files.inc, which has the name and the content of each matching file.
function(ipsecgw_embed_files target pattern)
  file(GLOB paths CONFIGURE_DEPENDS ${pattern})
  set(script ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
  add_custom_command(
    OUTPUT embedded_files.inc DEPENDS ${paths} ${script} VERBATIM
    COMMAND ${CMAKE_COMMAND} "-DINPUT_PATHS=${paths}" -DOUTPUT_PATH=embedded_files.inc -P ${script})
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded_files.inc)
  target_include_directories(${target} SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
