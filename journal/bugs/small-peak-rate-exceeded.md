# Steady traffic exceeded a tenant's small peak rate

**Found by** an independent model tester of recorded histories.

**How it showed.** Eight tunnels that commit 16 kbit/s each delivered about 260 kbit/s of 1,000-byte packets under a `peak_rate` of 200, on both data paths. Release 0.3.0 delivered 446.
Under 1 Mbit/s the excess was 2 to 9%.

**Cause.** The division had no feedback. With under one committed packet in each interval of 200 ms, the committed traffic fluctuates, and so do the shares. Each rise of a share brought a new burst,
and an interval whose committed traffic exceeded the peak rate took nothing from the next.

**Fix.** Workers report what they forward, and the scheduler charges that to one bucket for the tenant (`PeakDebt`). Beyond 0.7 s of the rate, the tenant has a debt. While it also offers more than the rate,
the total of its parts falls by the debt per second, and a rising part brings no burst. This covers any source of a surplus, also [shifts of demand](rising-share-brought-new-burst.md).
An earlier attempt charged the offered traffic, and so withheld bursts from tenants that were getting less than their rate.

The tester's script now delivers 201 and 202 kbit/s. Bursts at 150% of a peak rate of 8 Mbit/s get 7.5 to 7.95, as in 0.3.0, and six moves after an overload lose nothing. Each ran once, on the relay.

**Cost.** About 22 bytes for each tenant in a report. A tenant above its rate can get as little as half of it until the debt is repaid, but no less than its commitments. Nodes of 0.3.0 cause no debt.

**Tests.** `test_steady_traffic_stays_within_a_small_peak_rate` and `PeakDebtTest`.

The end-to-end test limits a rate in wall-clock time, so `make acceptance` runs it, and `PeakDebtTest` covers the rule in `make test`. At a load
average above 100, it once measured 27,587 bit/s against its limit of 27,500. That run was not traced.
