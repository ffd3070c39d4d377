#include "control_plane/controller/frontend_journal.h"

#include <fstream>

#include "control_plane/store/unknown_vnis.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

constexpr Duration confirmation_interval = 100ms;

}  // namespace

FrontendJournal::FrontendJournal(ControllerContext& context, std::filesystem::path directory)
    : context_(context), directory_(std::move(directory)), timer_(context.loop) {
  subscriptions_ = {
      context.state.frontends.watch_entries(
          [this](const IncarnationId&, const auto* /*previous*/, const auto* current) {
            if (current != nullptr) record_frontend(current->record.name());
          }),
      context.state.expected_frontends.add_listener(
          [this](const std::string& name, const auto* /*previous*/, const auto* current) {
            if (current != nullptr) return record_frontend(name);
            std::error_code error;  // A remaining file only costs another `cluster forget`.
            std::filesystem::remove(directory_ / name, error);
          })};
  timer_.start_periodic(confirmation_interval, [this] { confirm_frontends(); });
}

void FrontendJournal::record_frontend(const std::string& name) {
  if (std::ofstream(directory_ / name)) return;
  log_error("cannot create {}", (directory_ / name).string());
  is_complete_ = false;
}

void FrontendJournal::confirm_frontends() {
  const ClusterState& state = context_.state;
  if (is_writing_ || !is_complete_ || !needs_frontend_confirmation(state)) return;
  Transaction transaction;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory_, error), end;
       !error && file != end && transaction.writes.size() + 1 < Transaction::max_operation_count;
       file.increment(error)) {
    const std::string name = file->path().filename();
    if (state.expected_frontends.find_entry(name) != nullptr) continue;
    state.expected_frontends.add_put(transaction, name, {});
  }
  if (error) return;
  if (transaction.writes.empty()) add_frontend_confirmation(state, transaction);
  is_writing_ = true;
  context_.store.commit_transaction(
      std::move(transaction), scope_.bind_callback([this](CommitOutcome) { is_writing_ = false; }));
}

}  // namespace ipsecgw
