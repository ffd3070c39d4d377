// Compares two overload mechanisms on the same floods, with a worker in virtual time: the
// RateEnforcer, and queues served by deficit round robin with CoDel (journal/overload-control.md).
#include <benchmark/benchmark.h>

#include <cmath>
#include <deque>
#include <random>

#include "data_plane/rate_control/rate_enforcer.h"

namespace ipsecgw {
namespace {

constexpr double capacity = 100'000;  // In packets per second.
constexpr Duration forwarding_cost = 10us;
constexpr Duration reading_cost = forwarding_cost / 50;  // A part of forwarding_cost.
constexpr Duration copying_cost = forwarding_cost / 25;
constexpr std::size_t batch_size = 128;
constexpr MeteredPacket metered_packet{.size = 125};

struct Arrival {
  TimePoint time;
  std::size_t tenant_index;
};

// It has one tunnel.
struct Tenant {
  double packet_rate = 0;
  double committed_rate = 1;
  TunnelMeters meters;
  double due_count = 0;
  double forwarded_count = 0;
  double dropped_count = 0;
  Duration max_delay{};

  std::deque<TimePoint> queue;
  // RFC 8289, section 5.
  std::optional<TimePoint> first_above_time;
  TimePoint next_drop_time;
  int drop_count = 0;
  int last_drop_count = 0;
  bool is_dropping = false;
  bool is_scheduled = false;
};

class SimulatedWorker {
 public:
  SimulatedWorker(std::vector<Tenant> tenant_list, bool uses_queues)
      : tenants(std::move(tenant_list)), uses_queues_(uses_queues) {
    for (Tenant& tenant : tenants) {
      tenant.meters.cost = {.per_packet = 1 / (capacity * committable_share)};
      tenant.meters.tenant = std::make_shared<TenantMeters>();
      const TrafficRate rate{1e12, tenant.committed_rate};
      tenant.meters.set_rates({rate, rate}, 0);
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time;) {
      read_batch();
      if (input_.empty()) serve_queues();
      stall_worker(std::max<Duration>(std::exchange(cost_, {}), 200us));
      enforcer_.finish_iteration(time_);
    }
  }

  void stall_worker(Duration duration) {
    constexpr Duration step = 50us;
    for (time_ += duration; arrival_time_ + step <= time_; arrival_time_ += step) {
      const auto first_index = std::ssize(input_);
      for (std::size_t index = 0; index < tenants.size(); ++index) {
        Tenant& tenant = tenants[index];
        tenant.due_count += tenant.packet_rate * to_seconds(step);
        while (tenant.due_count >= 1) {
          --tenant.due_count;
          input_.push_back({arrival_time_, index});
        }
      }
      std::shuffle(input_.begin() + first_index, input_.end(), engine_);
    }
  }

  std::vector<Tenant> tenants;

 private:
  void read_batch() {
    const std::size_t count = std::min(input_.size(), batch_size);
    if (count == 0) return;
    enforcer_.start_batch(count, time_ - input_.front().time, time_ - input_[count - 1].time,
                          time_);
    const bool is_backlogged = count < input_.size() || !round_.empty();
    for (std::size_t index = 0; index < count; ++index, input_.pop_front()) {
      cost_ += reading_cost;
      const auto [time, tenant_index] = input_.front();
      Tenant& tenant = tenants[tenant_index];
      if (uses_queues_) {
        enqueue_packet(tenant, time, is_backlogged);
      } else if (enforcer_.admit_packet(tenant.meters, metered_packet)) {
        enforcer_.charge_packet(tenant.meters, metered_packet, enforcer_.get_arrival_time());
        forward_packet(tenant, time);
      } else {
        ++tenant.dropped_count;
      }
    }
  }

  // A committed packet sends the head of its queue, which keeps the tunnel's order.
  void enqueue_packet(Tenant& tenant, TimePoint time, bool is_backlogged) {
    constexpr std::size_t max_queue_length = 10'240;  // The limit of RFC 8290.
    RateMeter& committed = tenant.meters.outbound.committed;
    const bool is_committed = committed.has_credit(time);
    if (!is_committed && tenant.queue.size() >= max_queue_length) {
      ++tenant.dropped_count;
      return;
    }
    const bool sends_head = is_committed || !is_backlogged;
    if (!sends_head || !tenant.queue.empty()) cost_ += copying_cost;
    tenant.queue.push_back(time);
    if (is_committed) committed.charge_packet(time, metered_packet.size);
    if (sends_head) {
      forward_packet(tenant, tenant.queue.front());
      tenant.queue.pop_front();
    } else if (!std::exchange(tenant.is_scheduled, true)) {
      round_.push_back(&tenant);
    }
  }

  // All packets have one size, so the quantum is one packet.
  void serve_queues() {
    while (!round_.empty() && cost_ < 500us) {
      Tenant& tenant = *round_.front();
      round_.pop_front();
      for (; !tenant.queue.empty() && must_drop_head(tenant); tenant.queue.pop_front()) {
        ++tenant.dropped_count;
      }
      if (!tenant.queue.empty()) {
        forward_packet(tenant, tenant.queue.front());
        tenant.queue.pop_front();
      }
      tenant.is_scheduled = !tenant.queue.empty();
      if (tenant.is_scheduled) round_.push_back(&tenant);
    }
  }

  bool must_drop_head(Tenant& tenant) const {
    constexpr Duration target = 5ms;
    constexpr Duration interval = 100ms;
    if (time_ - tenant.queue.front() < target || tenant.queue.size() == 1) {
      tenant.first_above_time.reset();
      tenant.is_dropping = false;
      return false;
    }
    if (!tenant.first_above_time) tenant.first_above_time = time_ + interval;
    if (time_ < (tenant.is_dropping ? tenant.next_drop_time : *tenant.first_above_time))
      return false;
    if (std::exchange(tenant.is_dropping, true)) {
      ++tenant.drop_count;
    } else {
      const int delta = tenant.drop_count - tenant.last_drop_count;
      const bool is_recent = time_ - std::exchange(tenant.next_drop_time, time_) < 16 * interval;
      tenant.drop_count = tenant.last_drop_count = delta > 1 && is_recent ? delta : 1;
    }
    tenant.next_drop_time +=
        std::chrono::duration_cast<Duration>(interval / std::sqrt(tenant.drop_count));
    return true;
  }

  void forward_packet(Tenant& tenant, TimePoint arrival_time) {
    cost_ += forwarding_cost - reading_cost;
    ++tenant.forwarded_count;
    tenant.max_delay = std::max(tenant.max_delay, time_ + cost_ - arrival_time);
  }

  bool uses_queues_;
  RateEnforcer enforcer_;
  TimePoint time_{1h};
  TimePoint arrival_time_{1h};
  Duration cost_{};
  std::mt19937_64 engine_;
  std::deque<Arrival> input_;
  std::deque<Tenant*> round_;
};

// A first tenant sends its commitment of 30% of the capacity. The others commit nothing and have
// Zipf rates. The total is load_percent of the capacity.
void run_flood(benchmark::State& state) {
  std::vector<Tenant> tenants{{0.3 * capacity, 0.3 * capacity}};
  double weight_sum = 0;
  for (int rank = 1; rank <= state.range(1); ++rank) weight_sum += 1.0 / rank;
  for (int rank = 1; rank <= state.range(1); ++rank) {
    tenants.push_back(
        {static_cast<double>(state.range(0) - 30) / 100 * capacity / weight_sum / rank});
  }
  SimulatedWorker worker(std::move(tenants), state.range(3) != 0);
  while (state.KeepRunning()) {
    worker.run_for(1s);
    worker.stall_worker(state.range(2) * 1ms);
    worker.run_for(4s);
  }
  for (const Tenant& tenant : worker.tenants) {
    state.counters["forwarded"] += tenant.forwarded_count;
    state.counters["dropped"] += tenant.dropped_count;
  }
  state.counters["committed_dropped"] = worker.tenants[0].dropped_count;
  state.counters["committed_delay_ms"] = 1000 * to_seconds(worker.tenants[0].max_delay);
  state.counters["excess_delay_ms"] = 1000 * to_seconds(worker.tenants[1].max_delay);
}
BENCHMARK(run_flood)
    ->ArgNames({"load_percent", "tenants", "stall_ms", "queues"})
    ->ArgsProduct({{110, 300}, {1, 100}, {0}, {0, 1}})
    ->ArgsProduct({{70, 95}, {100}, {60}, {0, 1}})
    ->Iterations(1);

}  // namespace
}  // namespace ipsecgw
