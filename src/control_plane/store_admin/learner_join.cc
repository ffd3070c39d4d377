#include "control_plane/store_admin/learner_join.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "control_plane/store_admin/etcd_command.h"
#include "shared/common/file.h"
#include "shared/common/process.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr Duration poll_interval = 20ms;
// One empty file has either name.
constexpr std::string_view joining_marker = "joining";
constexpr std::string_view joined_marker = "joined";

// A new member ID makes the others forget the votes and acknowledgements of the old one.
Expected<etcd::MemberAddResponse> replace_member(const StoreConfig& config, StoreClient& client,
                                                 const Endpoint& quorum_member) {
  const std::string peer_url = format_store_url(config.local_member.peer_endpoint);
  ASSIGN_OR_RETURN(const auto list, client.call_method(quorum_member, etcd_methods::list_members));
  for (const etcd::Member& member : list.members()) {
    if (member.name() != config.local_member.name && member.peer_urls(0) != peer_url) continue;
    etcd::MemberRequest removal;
    removal.set_id(member.id());
    RETURN_IF_ERROR(client.call_method(quorum_member, etcd_methods::remove_member, removal));
  }
  etcd::MemberAddRequest addition;
  addition.add_peer_urls(peer_url);
  addition.set_is_learner(true);
  return client.call_method(quorum_member, etcd_methods::add_member, addition);
}

// Only this process calls the learner, so nobody takes it for a voter before the join has finished.
Expected<Endpoint> find_private_endpoint() {
  namespace ip = boost::asio::ip;
  boost::asio::io_context context;
  ip::tcp::socket socket(context);
  boost::system::error_code error;
  socket.open(ip::tcp::v4(), error);
  if (!error) socket.bind({ip::address_v4::loopback(), 0}, error);
  if (error) return make_error(ErrorCode::internal, "cannot bind 127.0.0.1: {}", error.message());
  return Endpoint::parse(fmt::format("127.0.0.1:{}", socket.local_endpoint().port()));
}

std::vector<std::string> make_learner_command(const StoreConfig& config, const Endpoint& endpoint,
                                              const etcd::MemberAddResponse& addition) {
  std::vector<std::string> members;
  for (const etcd::Member& member : addition.members()) {
    const bool is_local = member.id() == addition.member().id();
    members.push_back((is_local ? config.local_member.name : member.name()) + "=" +
                      member.peer_urls(0));
  }
  return make_etcd_command(config, {"--listen-client-urls=" + format_store_url(endpoint),
                                    "--initial-cluster-state=existing",
                                    fmt::format("--initial-cluster={}", fmt::join(members, ","))});
}

// etcd syncs its commit index only with the next entry, and after a crash it ignores a promotion
// above that index. Applying a second entry shows that the member has synced the first.
Expected<void> persist_promotion(StoreClient& client, const Endpoint& endpoint) {
  etcd::TxnRequest request;
  request.add_success()->mutable_delete_range()->set_key("absent");
  RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::txn, request));
  RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::txn, request));
  return {};
}

// etcd itself would promote a learner that has 90% of the log.
Expected<void> run_learner(const StoreConfig& config, StoreClient& client,
                           const Endpoint& quorum_member, const etcd::MemberAddResponse& addition) {
  ASSIGN_OR_RETURN(const auto target, client.call_method(quorum_member, etcd_methods::status));
  ASSIGN_OR_RETURN(const Endpoint endpoint, find_private_endpoint());
  etcd::MemberRequest promotion;
  promotion.set_id(addition.member().id());
  for (ChildProcess learner(make_learner_command(config, endpoint, addition));
       learner.is_running();) {
    std::this_thread::sleep_for(poll_interval);
    RETURN_IF_ERROR(client.check_quorum(quorum_member));
    const auto status = client.call_method(endpoint, etcd_methods::status);
    if (!status || status->header().revision() < target.header().revision()) continue;
    if (!status->is_learner()) return persist_promotion(client, endpoint);
    // The next status shows the outcome.
    std::ignore = client.call_method(quorum_member, etcd_methods::promote_member, promotion);
  }
  return make_error(ErrorCode::internal, "etcd exited as a learner");
}

}  // namespace

bool has_unfinished_join(const StoreConfig& config) {
  std::error_code error;
  return std::filesystem::exists(config.data_directory / joining_marker, error);
}

Expected<void> join_as_learner(const StoreConfig& config, StoreClient& client,
                               const Endpoint& quorum_member) {
  const std::filesystem::path& directory = config.data_directory;
  RETURN_IF_ERROR(write_file_atomically(directory / joined_marker, ""));
  RETURN_IF_ERROR(rename_durably(directory / joined_marker, directory / joining_marker));
  ASSIGN_OR_RETURN(const auto addition, replace_member(config, client, quorum_member));
  // A quorum of the others has committed that change, so it has every earlier write too.
  std::error_code error;
  std::filesystem::remove_all(directory / "member", error);
  if (error) {
    return make_error(ErrorCode::internal, "cannot clear {}: {}", directory.string(),
                      error.message());
  }
  RETURN_IF_ERROR(run_learner(config, client, quorum_member, addition));
  return rename_durably(directory / joining_marker, directory / joined_marker);
}

}  // namespace ipsecgw
