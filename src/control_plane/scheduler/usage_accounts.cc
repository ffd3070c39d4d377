#include "control_plane/scheduler/usage_accounts.h"

#include <algorithm>

#include "control_plane/store/traffic_records.h"
#include "shared/capacity/tunnel_traffic.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// Once more than one account in this many differs from the baseline record, that is rewritten.
constexpr std::size_t accounts_per_change = 8;
// With the longest names, this many accounts, their rows and the totals fit one transaction.
constexpr std::size_t max_account_count = traffic_chunk_size + 256;

auto get_key(const auto& message) {
  return std::pair(message.tunnel_index(), message.tunnel_uid());
}

}  // namespace

UsageAccounts::UsageAccounts(const ClusterState& state, std::uint32_t chunk_key)
    : state_(state), chunk_key_(chunk_key) {
  for (const auto* table : {&state.usage_baselines, &state.usage_changes}) {
    const proto::UsageAccountsRecord* record = table->find_record(chunk_key);
    if (record == nullptr) continue;
    hour_ = record->unix_hour();
    closed_hour_count_ = record->closed_hour_count();
    for (const proto::UsageAccount& account : record->accounts()) {
      if (const auto totals = find_account_totals(state, account)) {
        accounts_[get_key(account)] = {account, *totals};
      }
    }
  }
}

// While the store lacks the previous hour, the open one continues.
bool UsageAccounts::set_hour(UnixHour hour) {
  const bool needs_room = is_nearly_full();
  if ((hour == hour_ && !needs_room) || !is_closing_stored()) return false;
  const UnixHour closed_hour = std::exchange(hour_, hour);
  if (accounts_.empty()) return false;
  closed_key_ = {closed_hour, chunk_key_, ++closed_hour_count_};
  closed_record_.Clear();
  for (Account* account : list_accounts()) {
    const proto::UsageRow row = make_usage_row(account->record, account->totals);
    const bool is_idle = !has_packets(row.counters());
    if (!is_idle) append_usage_row(closed_record_, row);
    *account->record.mutable_baseline()->mutable_counters() = account->totals;
    const auto key = get_key(account->record);
    if (is_idle || (needs_room && find_tunnel(state_, key.first, key.second) == nullptr)) {
      accounts_.erase(key);
    }
  }
  return true;
}

bool UsageAccounts::is_nearly_full() const {
  return accounts_.size() + max_report_tunnel_count >= max_account_count;
}

void UsageAccounts::add_increment(const proto::TunnelTraffic& increment,
                                  const proto::TunnelRecord* tunnel,
                                  const proto::TunnelTraffic& previous_totals) {
  const proto::UsageCounters counters = to_usage_counters(increment);
  auto entry = accounts_.find(get_key(increment));
  if (entry == accounts_.end()) {
    if (tunnel == nullptr || !has_packets(counters)) return;
    // Only a node of release 0.2.0 sends a report that is large enough for this.
    if (accounts_.size() >= max_account_count) {
      return log_warning(
          "omitting usage of tunnel {tenant}/{tunnel}: {} accounts wait for the store",
          tunnel->tenant(), tunnel->name(), accounts_.size());
    }
    Account account{.totals = to_usage_counters(previous_totals)};
    account.record.set_tunnel_index(tunnel->index());
    account.record.set_tunnel_uid(tunnel->uid());
    proto::UsageRow& baseline = *account.record.mutable_baseline();
    baseline.set_tenant(tunnel->tenant());
    baseline.set_name(tunnel->name());
    baseline.set_user(tunnel->remote_session().user());
    if (has_packets(account.totals)) *baseline.mutable_counters() = account.totals;
    entry = accounts_.emplace(get_key(increment), std::move(account)).first;
  }
  add_counters(entry->second.totals, counters);
}

// Each write follows from a difference to the state, so one that was not applied is repeated. The
// transaction requires the TrafficRecord to be as in the state, and so are these records then.
void UsageAccounts::add_writes(Transaction& transaction) {
  end_deleted_accounts();
  const std::vector<Account*> accounts = list_accounts();
  std::vector<Account*> changed_accounts = accounts;
  const proto::UsageAccountsRecord* baseline = state_.usage_baselines.find_record(chunk_key_);
  if (baseline != nullptr) {
    std::set<std::string> stored_accounts;
    for (const auto& account : baseline->accounts())
      stored_accounts.insert(account.SerializeAsString());
    std::erase_if(changed_accounts, [&](const Account* account) {
      return stored_accounts.contains(account->record.SerializeAsString());
    });
  }
  const proto::UsageAccountsRecord* stored_changes = state_.usage_changes.find_record(chunk_key_);
  if (is_closing_stored() && changed_accounts.size() * accounts_per_change <= accounts.size()) {
    const proto::UsageAccountsRecord changes = make_record(changed_accounts);
    if (stored_changes == nullptr
            ? !changed_accounts.empty()
            : stored_changes->SerializeAsString() != changes.SerializeAsString()) {
      state_.usage_changes.add_put(transaction, chunk_key_, changes);
    }
    return;
  }
  state_.usage_baselines.add_put(transaction, chunk_key_, make_record(accounts));
  if (stored_changes != nullptr) state_.usage_changes.add_delete(transaction, chunk_key_);
  if (!is_closing_stored() && !closed_record_.rows().empty()) {
    state_.usage.add_put(transaction, closed_key_, closed_record_);
  }
}

std::vector<UsageAccounts::Account*> UsageAccounts::list_accounts() {
  std::vector<Account*> accounts;
  accounts.reserve(accounts_.size());
  for (auto& [key, account] : accounts_) accounts.push_back(&account);
  std::ranges::stable_sort(accounts, {}, [](const Account* account) {
    return std::tie(account->record.baseline().tenant(), account->record.baseline().name());
  });
  return accounts;
}

proto::UsageAccountsRecord UsageAccounts::make_record(const std::vector<Account*>& accounts) const {
  proto::UsageAccountsRecord record;
  record.set_unix_hour(hour_);
  record.set_closed_hour_count(closed_hour_count_);
  for (const Account* account : accounts) *record.add_accounts() = account->record;
  return record;
}

bool UsageAccounts::is_closing_stored() const {
  const proto::UsageAccountsRecord* baseline = state_.usage_baselines.find_record(chunk_key_);
  return closed_key_.sequence_number <= (baseline == nullptr ? 0 : baseline->closed_hour_count());
}

void UsageAccounts::end_deleted_accounts() {
  for (auto& [key, account] : accounts_) {
    if (find_tunnel(state_, key.first, key.second) == nullptr ||
        account.record.has_final_totals()) {
      *account.record.mutable_final_totals() = account.totals;
    }
  }
}

}  // namespace ipsecgw
