ipsecgw_add_module(migration SUBDIRECTORIES conversions DEPENDS ipsecgw_ike ipsecgw_store
                   TEST_DEPENDS ipsecgw_common_testing)

# Each conversions/NN_NAME.cc defines convert_NAME(). They run in the order of the file names.
file(GLOB conversion_sources CONFIGURE_DEPENDS conversions/[0-9][0-9]_*.cc)
list(FILTER conversion_sources EXCLUDE REGEX "_test\\.cc$")
foreach(source IN LISTS conversion_sources)
  string(REGEX REPLACE ".*/[0-9][0-9]_([a-z_0-9]+)\\.cc$" "convert_\\1" function ${source})
  string(APPEND conversion_declarations "void ${function}(MigratedRecords& records);\n")
  string(APPEND conversion_calls "  ${function}(records);\n")
endforeach()
set(output_directory ${PROJECT_BINARY_DIR}/generated)
configure_file(conversion_list.h.in ${output_directory}/migration/conversion_list.h @ONLY)

# The messages that only this module knows. Generated code is included as
# "control_plane/migration/NAME.pb.h" or "control_plane/migration/conversions/NAME.pb.h".
file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto conversions/*.proto)
add_library(ipsecgw_migration_proto STATIC)
target_link_libraries(ipsecgw_migration_proto PUBLIC ipsecgw_proto)
foreach(schema IN LISTS schemas)
  string(REGEX REPLACE "\\.proto$" ".pb" stem ${output_directory}/${schema})
  add_custom_command(
    OUTPUT ${stem}.cc ${stem}.h DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src -I ${PROJECT_SOURCE_DIR}
            --cpp_out ${output_directory} ${PROJECT_SOURCE_DIR}/src/${schema})
  target_sources(ipsecgw_migration_proto PRIVATE ${stem}.cc ${stem}.h)
endforeach()
target_link_libraries(ipsecgw_migration PUBLIC ipsecgw_migration_proto)
