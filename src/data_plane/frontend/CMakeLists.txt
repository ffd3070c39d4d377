ipsecgw_add_module(frontend SUBDIRECTORIES direct DEPENDS ipsecgw_steering
                   TEST_DEPENDS ipsecgw_packet_io_testing ipsecgw_steering_testing)
ipsecgw_embed_bpf_object(ipsecgw_frontend direct/steering_program.bpf.c)
