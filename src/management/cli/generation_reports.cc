#include "management/cli/generation_reports.h"

#include <map>

#include "control_plane/store_admin/peer_probe.h"
#include "shared/common/asio_event_loop.h"
#include "shared/common/random.h"
#include "shared/rpc/grpc_transport.h"

namespace ipsecgw::cli {

// Each transport has one controller, so that it tells none of another's cluster generation. Its
// incarnation takes no role.
std::vector<proto::GenerationReport> fetch_generation_reports(const MemberConfig& member) {
  constexpr Duration report_timeout = 3s;
  SecureRandom random;
  AsioEventLoop loop;
  std::map<Endpoint, proto::GenerationReport> reports_by_controller;
  std::vector<std::unique_ptr<Transport>> transports;
  for (const Endpoint& controller : member.controllers) {
    if (!is_listening(controller)) continue;
    GrpcTransportOptions options{.role = Role::controller,
                                 .incarnation = IncarnationId::generate(random),
                                 .member = member,
                                 .on_other_generation = [] {}};
    options.member.name = "store-command";
    options.member.controllers = {controller};
    options.on_hello = [&, controller](const proto::Hello& hello) {
      reports_by_controller[controller] = hello.generations();
      if (reports_by_controller.size() == transports.size()) loop.stop();
    };
    transports.push_back(create_grpc_transport(loop, options).value());
  }
  if (transports.empty()) return {};
  Timer timer(loop);
  timer.start_once(report_timeout, [&] { loop.stop(); });
  loop.run();
  std::vector<proto::GenerationReport> reports;
  reports.reserve(reports_by_controller.size());
  for (const auto& [controller, report] : reports_by_controller) reports.push_back(report);
  return reports;
}

}  // namespace ipsecgw::cli
