ipsecgw_add_module(local_cluster DEPENDS ipsecgw_api ipsecgw_capacity ipsecgw_cluster_layout
                   ipsecgw_packet_io ipsecgw_store_admin)
