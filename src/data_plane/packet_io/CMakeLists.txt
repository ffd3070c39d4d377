ipsecgw_add_module(packet_io SUBDIRECTORIES direct link routing DEPENDS ipsecgw_packet PkgConfig::xdp
                   TEST_DEPENDS ipsecgw_packet_testing)
ipsecgw_embed_bpf_object(ipsecgw_packet_io direct/receive_rings.bpf.c)
