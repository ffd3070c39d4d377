ipsecgw_add_module(crypto DEPENDS ipsecgw_common OpenSSL::Crypto ${IPSEC_MB_LIBRARY}
                   ${LDAP_LIBRARY})
target_compile_definitions(ipsecgw_crypto PUBLIC NO_COMPAT_IMB_API_053)
