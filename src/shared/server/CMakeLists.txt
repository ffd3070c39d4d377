ipsecgw_add_module(server DEPENDS ipsecgw_common OpenSSL::SSL PkgConfig::systemd
                                  ${PROMETHEUS_CORE_LIBRARY})
