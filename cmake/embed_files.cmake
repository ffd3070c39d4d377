# A script that writes to OUTPUT_PATH one C++ initializer {"NAME", {"CONTENT", SIZE}} for each file
# of INPUT_PATHS.
set(initializers "")
foreach(path IN LISTS INPUT_PATHS)
  cmake_path(GET path FILENAME name)
  file(SIZE ${path} size)
  file(READ ${path} content HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" content "${content}")
  string(APPEND initializers "{\"${name}\", {\"${content}\", ${size}}},\n")
endforeach()
file(WRITE ${OUTPUT_PATH} "${initializers}")
