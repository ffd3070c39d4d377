ipsecgw_add_module(dashboard)
ipsecgw_embed_files(ipsecgw_dashboard static/*)
