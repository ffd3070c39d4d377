ipsecgw_add_module(dashboard)

file(GLOB static_files CONFIGURE_DEPENDS static/*)
set(embedding_script ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
add_custom_command(
  OUTPUT embedded_files.inc DEPENDS ${static_files} ${embedding_script} VERBATIM
  COMMAND ${CMAKE_COMMAND} "-DINPUT_PATHS=${static_files}" -DOUTPUT_PATH=embedded_files.inc
          -P ${embedding_script})
target_sources(ipsecgw_dashboard PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded_files.inc)
target_include_directories(ipsecgw_dashboard SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
