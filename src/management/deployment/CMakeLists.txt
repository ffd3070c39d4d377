ipsecgw_add_module(deployment DEPENDS ipsecgw_api ipsecgw_cluster_layout ipsecgw_controller
                   ipsecgw_frontend ipsecgw_node ipsecgw_store_admin)
