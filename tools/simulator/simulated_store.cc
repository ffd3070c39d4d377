#include "simulator/simulated_store.h"

namespace ipsecgw::simulator {

SimulatedStore::SimulatedStore(EventLoop& loop, Sampler& sampler, Trace& trace, Duration latency,
                               Duration jitter)
    : loop_(loop), sampler_(sampler), trace_(trace), latency_(latency), jitter_(jitter) {
  watch_state();
}

void SimulatedStore::watch_state() {
  MemoryStoreClient& client = state_client_.emplace(loop_, store_);
  client.set_watch_delay(0s);
  client.start_watch([this, lost_keys = state_keys_](StoreUpdate update) mutable {
    for (const StoreEvent& event : update.events) {
      trace_.hash_event(event.key);
      if (event.value) trace_.hash_event(*event.value);
      state_keys_.insert(event.key);
      lost_keys.erase(event.key);
    }
    // The first update is a snapshot, which names no deletion.
    for (const std::string& key : std::exchange(lost_keys, {})) {
      update.events.push_back({.key = key, .mod_revision = update.revision});
    }
    const Expected<void> result = state_.apply_update(update);
    IPSECGW_CHECK(result.has_value(), "{}", result.error().message);
  });
}

void SimulatedStore::roll_back(const StoreUpdate& snapshot) {
  has_rolled_back_ = true;
  store_.roll_back(snapshot);
  watch_state();
}

std::shared_ptr<Store> SimulatedStore::connect_client(Process& process,
                                                      const IncarnationId& incarnation) {
  auto client = std::make_shared<MemoryStoreClient>(process, store_, loop_);
  client->set_call_policy([this, &process] { return sample_call_behavior(process.get_address()); });
  client->set_watch_coalescing(sampler_.sample_bool());
  client->set_commit_observer([this, incarnation](const Transaction& transaction) {
    for (const CommitObserver& observer : observers_) observer(incarnation, transaction);
  });
  clients_[process.get_address()] = client;
  configure_watches();
  return client;
}

Task SimulatedStore::add_fault(StoreFault fault) {
  const auto position = faults_.insert(faults_.end(), std::move(fault));
  configure_watches();
  return [this, position] {
    faults_.erase(position);
    configure_watches();
  };
}

MemoryStoreClient::CallBehavior SimulatedStore::sample_call_behavior(const IpAddress& client) {
  for (const StoreFault& fault : faults_) {
    if (fault.clients.contains(client) && sampler_.sample_bool(fault.unknown_ratio)) {
      return {
          .request_delay = latency_ + sampler_.sample_duration(fault.max_apply_delay.value_or(0s)),
          .is_request_lost = !fault.max_apply_delay || sampler_.sample_bool(),
          .timeout = sampler_.sample_log_uniform(5ms, 500ms)};
    }
  }
  return {.request_delay = latency_ + sampler_.sample_duration(jitter_)};
}

void SimulatedStore::configure_watches() {
  for (const auto& [address, weak_client] : clients_) {
    const std::shared_ptr<MemoryStoreClient> client = weak_client.lock();
    if (!client) continue;
    Duration delay = latency_;
    bool is_stalled = false;
    for (const StoreFault& fault : faults_) {
      if (!fault.clients.contains(address)) continue;
      delay += fault.watch_lag;
      is_stalled |= fault.is_watch_stalled;
    }
    client->set_watch_delay(delay);
    client->set_watch_stalled(is_stalled);
  }
}

}  // namespace ipsecgw::simulator
