ipsecgw_add_module(frontend SUBDIRECTORIES direct dpdk DEPENDS ipsecgw_dpdk ipsecgw_steering
                   TEST_DEPENDS ipsecgw_dpdk_testing ipsecgw_steering_testing)
ipsecgw_embed_bpf_object(ipsecgw_frontend direct/steering_program.bpf.c)
ipsecgw_embed_bpf_object(ipsecgw_frontend dpdk/redirect_program.bpf.c)
