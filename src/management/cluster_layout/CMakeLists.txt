ipsecgw_add_module(cluster_layout DEPENDS ipsecgw_crypto)
# Each role defines its own settings.
target_link_libraries(ipsecgw_cluster_layout PRIVATE ipsecgw_frontend ipsecgw_node ipsecgw_placement)
