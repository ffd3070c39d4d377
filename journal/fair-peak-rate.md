# One fair rate for a tenant's peak rate

## Problem

A tenant's `peak_rate` was one token bucket, divided between workers every 200 ms. [No such division is exact](bugs/limited-worker-took-all-spare-rate.md), and each fix added state that a move had to carry:
a fraction of the worker's part, twelve bucket levels, and a bound on the time of their export. Six known issues remained. The scheduler also visited every tunnel of such a tenant five times a second.

## Design

Each tunnel may send one **fair rate** above its own commitment. The number is the same on every worker, so a move carries nothing, and a quiet tunnel shares no bucket with a flood.

| Way to find the rate | Verdict |
|---|---|
| Integral control on the forwarded total alone | Not built. The total's slope is the number of limited tunnels, between 1 and 100,000, so no gain is both stable and fast. From an idle tenant's rate, it must fall by that factor |
| Newton steps from the count of limited tunnels | Not built. It never overshoots upward, but needs several rounds of 400 ms downward, and none is limited at the start |
| Each tunnel's demand | Exact, but the reports grow with the tunnels |
| **A histogram of demands, and a balance** (kept) | One step, from under 1 kB for 100,000 tunnels. The balance of allowed minus forwarded bits corrects the rest |

Each demand is split between two neighboring levels, which keeps the count and the sum. Using each bucket's mean would err downward, and so cut a shared commitment that equals the peak rate.
The split errs upward, by at most 2.2%, and the balance removes that.

The balance integrates each worker's latest rate, not its byte counts. A lost or late report then changes nothing, whereas counts that arrive after a stall look like a burst.

The first version subtracted each report's committed traffic from the peak rate, and stopped at zero. At two packets a second, a report shows either none or 1.6 times a peak rate of 25 kbit/s,
so that overstated the rest, and `test_steady_traffic_stays_within_a_small_peak_rate` failed. The limit of zero now applies to a moving average.

An idle tenant's fair rate is its whole peak rate, or a single tunnel could not start. So all tunnels can burst together. An earlier attempt of this kind averaged four times the rate.
With a debt of over 1 s, the fair rate therefore rises by only 10% in each round. In the fluid model of `FairRateControllerTest`, 1,000 random phases of up to eight times the rate give a worst minute of 1.047 times the rate.

One number cannot bound a surge: with one tunnel at half of the rate and 899 idle ones, each of those may start at that rate. A bucket for the tenant on each worker would bound it by the number of workers,
but quiet tunnels would share that bucket with floods again. The promise has a condition instead, and the surge uses only spare capacity.

## The shared commitment keeps its shares

A second fair rate would be simpler, but not exact. It must admit the largest tunnel's demand, so all tunnels of a worker could claim that much at once, ahead of other tenants' commitments.
Shares add up to the commitment and fit their worker. No move ever carried them.

A worker now lists only its 64 largest tunnels, which the scheduler may move, and sums the others. An unlisted tunnel that moves or fails over takes the mean of those along.
The first version counted it twice once its new worker reported, and served under 99.9% for 600 ms after a failover of 200 equal tunnels at the full commitment.
The count of tunnels in a report now says whether it covers the arrivals.

A moved tunnel starts with full buckets, which hide its excess for up to seconds. So a rate above the commitment that lasts for two reports counts as demand too.

A division at each move was first limited to listed tunnels. A tenant with only a peak rate lists none, so its target had no fair rate for up to 200 ms, and one move a second gave 58.8 Mbit/s of an allowed 50.

## A committed packet has one test

It used to be compared with the tunnel's peak rate first. It now passes on its commitment alone, and only charges the other bucket. Charging that bucket later, at the first excess,
would save 12 bytes. But the time of those packets is then unknown, which either doubles the burst or drops packets below the rate. Both buckets and the counts take 56 bytes.

## Repaying the bursts of moves

The simulator found means of 1.11 with a peak rate of 8 kbit/s, a tunnel's commitment of 80% of it, and over 20 moves in 30 s. There were three causes:

- A moved tunnel often arrives just before its tenant's share. Its first sample was discarded, so the burst counted as idle time and earned credit. The committed bytes of that sample now count.
  Counting those of the 400 ms before a share charged traffic from before the peak rate, and gave a rate of 0.94. The limit is 50 ms.
- A worker's first scan can take half an interval, but the balance applies its rate for a whole one. Its bytes are now divided by at least an interval.
- A debt left half of the rate above the commitments, so this tenant repaid only 10% of its peak rate. That minimum protects tunnels with a small excess.
  If the histogram shows none, the minimum is now half of the peak rate, including the commitments. A flood that slows down may then lose excess until the next report.

One case remains. If the scheduler crashes after it stores a move and before the target has its share, that tunnel is unlimited until the next scheduler starts. One simulated run had a mean of 1.14 over 30 s.

The tests are `ReportsCountTheTrafficOfATunnelThatArrivesBeforeItsShare` and `DebtTakesTheWholeExcessOfFloodsButNothingFromAQuietTunnel`.

## Measured

On three nodes, nine tunnels offered five times a peak rate of 4 Mbit/s for 60 s, in one run. The mean was 1.008 times that rate: 1.049 in the first 10 s, and 0.999 to 1.001 afterwards.
The eight busy tunnels got 475 kbit/s each, and one with 200 kbit/s lost no packet.

## Cost

- Each move adds a burst to a tunnel's own `peak_rate`. Only an operator or the scheduler moves tunnels. The tenant's balance repays it, but never from a commitment.
  The simulator found a mean of 1.12 with about 36 moves a minute. A tenant whose shared commitment equals its peak rate keeps those bursts, and the manual says so.
- Without a scheduler, the fair rate follows neither the demand nor an extra rate's period.
