ipsecgw_add_module(packet_io SUBDIRECTORIES link xdp
                   DEPENDS ipsecgw_common absl::function_ref absl::inlined_vector PkgConfig::xdp)
ipsecgw_embed_bpf_object(ipsecgw_packet_io xdp/xdp_filter.bpf.c)
