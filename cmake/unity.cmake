# Parsing and instantiating headers takes nine tenths of a file's compilation, so the files of a
# target are compiled in batches. Names in unnamed namespaces must therefore be unique within a
# target. See journal/build-time.md.
set(IPSECGW_BATCH_SIZE 16 CACHE STRING "Most source files in one translation unit")

# ipsecgw_add_batched_sources(TARGET file...)
#
# CMake's UNITY_BUILD includes files by absolute path, which ccache cannot share between checkouts.
function(ipsecgw_add_batched_sources target)
  set(headers ${ARGN})
  list(FILTER headers INCLUDE REGEX "\\.h$")
  target_sources(${target} PRIVATE ${headers})
  set(sources ${ARGN})
  list(FILTER sources INCLUDE REGEX "\\.cc$")
  list(LENGTH sources source_count)
  math(EXPR batch_count "(${source_count} + ${IPSECGW_BATCH_SIZE} - 1) / ${IPSECGW_BATCH_SIZE}")
  set(source_index 0)
  foreach(source IN LISTS sources)
    math(EXPR batch_index "${source_index} * ${batch_count} / ${source_count}")
    math(EXPR source_index "${source_index} + 1")
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
    string(REGEX REPLACE "^(src|tools)/" "" source ${source})
    string(APPEND batch_${batch_index}
           "#include \"${source}\"  // NOLINT(bugprone-suspicious-include)\n")
    list(APPEND batch_indexes ${batch_index})
  endforeach()
  list(REMOVE_DUPLICATES batch_indexes)
  foreach(batch_index IN LISTS batch_indexes)
    set(batch_path ${CMAKE_CURRENT_BINARY_DIR}/${target}_batch_${batch_index}.cc)
    file(CONFIGURE OUTPUT ${batch_path} CONTENT "${batch_${batch_index}}" @ONLY)
    target_sources(${target} PRIVATE ${batch_path})
  endforeach()
endfunction()
