# The scenarios on 0.4.0

Each scenario ran once on each data path, through `tests/acceptance` with fresh seeds, on a 32-vCPU EPYC VM that ran nothing else. `make acceptance` runs each three times, and also the timed test modules, so this is less than that command.

At commit 1c6b35a, 36 of 41 runs passed:

| Result | Runs |
|---|---|
| Passed on both paths | `chaos`, `node_death`, `fast_move`, `machine_loss`, `rack_loss`, `site_partition`, `silent_node`, `crashed_node`, `noisy_neighbor`, `full_pool`, `frontend_loss`, `failback`, `retail_sale`, `calibrated_node_death`, `idle_pool`, `daily_cycle`, `dashboard` |
| Passed on the direct path | `full_direct_pool`, which has no other, and `efficiency` |
| Failed as expected, on both paths | `calibrated_fast_move`: the calibrated nodes refuse the tunnel or its move |
| Void | `single_tunnel` on both paths: the generator sent 88% and 97%, and moves lost 40% and 38%, as its known issue says. `efficiency` on the relay: the hypervisor stole 0.78 cores |
