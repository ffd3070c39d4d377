# `cmake --install` installs the component "programs" under any prefix. The Debian package adds
# "service", whose files name /usr/bin and /etc/ipsecgw.
set(generated ${CMAKE_CURRENT_BINARY_DIR})
add_custom_target(manual
                  COMMAND ipsecgw manual > ipsecgw.1
                  COMMAND gzip -9nf ipsecgw.1
                  COMMAND ipsecgw completion bash > ipsecgw.bash
                  COMMAND ipsecgw completion zsh > _ipsecgw)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME programs)
install(TARGETS ipsecgw ipsecgw-load DESTINATION bin)
install(TARGETS ipsecgw-clock-offset ipsecgw-dpdk ipsecgw-sync-delay DESTINATION lib/ipsecgw)
install(FILES sysctl.conf DESTINATION lib/sysctl.d RENAME 60-ipsecgw.conf)
install(FILES ${generated}/ipsecgw.1.gz DESTINATION share/man/man1)
install(FILES ${generated}/ipsecgw.bash DESTINATION share/bash-completion/completions)
install(FILES ${generated}/_ipsecgw DESTINATION share/zsh/vendor-completions)
install(FILES ../README.md ../CHANGELOG.md debian/copyright DESTINATION share/doc/ipsecgw)
install(DIRECTORY ../docs ../deploy ../scenarios examples DESTINATION share/doc/ipsecgw)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME service)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(PROGRAMS announce-addresses.sh ../deploy/keepalived/check-frontend.sh
        DESTINATION lib/ipsecgw)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME ipsecgw.conf)
install(FILES tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME ipsecgw.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "ipsecgw maintainers <maintainers@ipsecgw.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shared IPsec VPN gateway for cloud providers")
set(CPACK_PACKAGE_DESCRIPTION "Runs many tenants' IKEv2 tunnels on one pool of machines. Live tunnels move
between machines, and survive their failure without renegotiation.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "etcd-server (>= 3.4.23), iproute2, systemd | systemd-standalone-sysusers, systemd | systemd-standalone-tmpfiles")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bird2, curl, iproute2, keepalived")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
if(TARGET ml_kem_provider)
  set(CPACK_OPENSSL_VERSION_FILE ${PROJECT_BINARY_DIR}/src/shared/crypto/libml_kem_provider.version)
  set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/static_openssl.cmake)
endif()
include(CPack)
