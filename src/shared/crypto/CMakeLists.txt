ipsecgw_add_module(crypto DEPENDS ipsecgw_common OpenSSL::Crypto ${IPSEC_MB_LIBRARY}
                   ${LDAP_LIBRARY})
target_compile_definitions(ipsecgw_crypto PUBLIC NO_COMPAT_IMB_API_053)

if(OPENSSL_VERSION VERSION_GREATER_EQUAL 3.5)
  target_sources(ipsecgw_crypto PRIVATE ml_kem_provider.c)
else()
  # Only the links depend on the archive, so OpenSSL is built beside the project's own sources.
  set(archive ${CMAKE_CURRENT_BINARY_DIR}/libml_kem_provider.a)
  add_custom_target(ml_kem_provider BYPRODUCTS ${archive} VERBATIM
                    COMMAND ${PROJECT_SOURCE_DIR}/scripts/build-ml-kem-provider.sh ${archive})
  target_link_libraries(ipsecgw_crypto PRIVATE ${archive})
endif()
