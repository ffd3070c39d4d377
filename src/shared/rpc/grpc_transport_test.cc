#include "shared/rpc/grpc_transport.h"

#include <gtest/gtest.h>

#include "shared/rpc/testing/loopback.h"

namespace ipsecgw {
namespace {

proto::ControlMessage make_ike_message(std::string payload) {
  proto::ControlMessage message;
  message.mutable_ike_datagram()->set_payload(std::move(payload));
  return message;
}

struct Process {
  Process(EventLoop& loop, const GrpcTransportOptions& options)
      : incarnation(options.incarnation), transport(create_grpc_transport(loop, options).value()) {
    transport->set_message_handler([this](const Member& sender, const auto& message) {
      received.emplace_back(sender, message);
    });
  }

  IncarnationId incarnation;
  std::vector<std::pair<Member, proto::ControlMessage>> received;
  std::unique_ptr<Transport> transport;
};

class GrpcTransportTest : public testing::Test {
 protected:
  GrpcTransportOptions make_options(Role role, const std::string& common_name) {
    const bool is_controller = role == Role::controller;
    return {.role = role,
            .incarnation = IncarnationId::generate(random_),
            .member = {.name = common_name + "-1",
                       .failure_domain = "rack-1",
                       .controllers = {endpoint_},
                       .tls = issue_credentials(authority_, common_name)},
            .listen_endpoint = is_controller ? std::optional(endpoint_) : std::nullopt,
            .cluster_generation = is_controller ? 7U : 0U};
  }

  bool send_until_received(Process& sender, const proto::ControlMessage& message,
                           Duration timeout = 60s) {
    const auto send_message = [&] {
      sender.transport->send_to_controllers(message);
      return !controller_->received.empty();
    };
    return run_until(loop_, send_message, timeout);
  }

  SecureRandom random_;
  TlsAuthority authority_{"test"};
  Endpoint endpoint_{generate_loopback_address(), 7400};
  AsioEventLoop loop_;
  std::optional<Process> controller_{std::in_place, loop_,
                                     make_options(Role::controller, "controller")};
};

TEST_F(GrpcTransportTest, CarriesMessagesBothWaysAndOnlyToNamedIncarnation) {
  Process frontend(loop_, make_options(Role::frontend, "frontend"));
  ASSERT_TRUE(send_until_received(frontend, make_ike_message("request")));
  const Member sender = controller_->received.front().first;
  EXPECT_EQ(sender.incarnation, frontend.incarnation);
  EXPECT_EQ(sender.role, Role::frontend);
  EXPECT_EQ(sender.failure_domain, "rack-1");

  const std::string payload(Transport::max_message_size / 2, 'x');
  controller_->transport->send_message(IncarnationId::generate(random_), make_ike_message("other"));
  controller_->transport->send_message(frontend.incarnation, make_ike_message(payload));

  ASSERT_TRUE(run_until(loop_, [&] { return !frontend.received.empty(); }));
  EXPECT_TRUE(frontend.received.front().second.ike_datagram().payload() == payload);
}

TEST_F(GrpcTransportTest, DeliversInOrderWhatArrivedWhileTheEventLoopWasBusy) {
  AsioEventLoop frontend_loop;
  Process frontend(frontend_loop, make_options(Role::frontend, "frontend"));
  const auto send_message = [&](std::string payload) {
    frontend.transport->send_to_controllers(make_ike_message(std::move(payload)));
    frontend_loop.post_delayed_task(1ms, [&] { frontend_loop.stop(); });
    frontend_loop.run();
  };
  const auto list_sizes = [&] {
    std::vector<std::size_t> sizes;
    for (const auto& [sender, message] : controller_->received) {
      if (const std::size_t size = message.ike_datagram().payload().size()) sizes.push_back(size);
    }
    return sizes;
  };
  const auto run_both_loops_until = [&](const std::function<bool()>& predicate) {
    return run_until(loop_, [&] {
      send_message("");
      return predicate();
    });
  };
  ASSERT_TRUE(run_both_loops_until([&] { return !controller_->received.empty(); }));

  std::vector<std::size_t> expected_sizes;  // In all, several times what a stream reads ahead.
  for (std::size_t size = 10'000; size < 10'100; ++size) {
    send_message(std::string(size, 'x'));
    expected_sizes.push_back(size);
  }

  ASSERT_TRUE(run_both_loops_until([&] { return list_sizes().size() >= expected_sizes.size(); }));
  EXPECT_EQ(list_sizes(), expected_sizes);
}

TEST_F(GrpcTransportTest, ReconnectsToRestartedController) {
  Process frontend(loop_, make_options(Role::frontend, "frontend"));
  ASSERT_TRUE(send_until_received(frontend, make_ike_message("first")));

  controller_.emplace(loop_, make_options(Role::controller, "controller"));

  EXPECT_TRUE(send_until_received(frontend, make_ike_message("second")));
}

TEST_F(GrpcTransportTest, DropsKindsThatCertificateRoleMayNotSend) {
  Process node(loop_, make_options(Role::frontend, "node"));
  proto::ControlMessage status;
  status.mutable_node_status();

  ASSERT_TRUE(run_until(loop_, [&] {
    node.transport->send_to_controllers(make_ike_message("forbidden"));
    node.transport->send_to_controllers(status);
    return !controller_->received.empty();
  }));

  for (const auto& [sender, message] : controller_->received)
    EXPECT_TRUE(message.has_node_status());
}

TEST_F(GrpcTransportTest, RefusesForeignCertificateAndGeneration) {
  GrpcTransportOptions foreign_certificate = make_options(Role::frontend, "frontend");
  foreign_certificate.member.tls = issue_credentials(TlsAuthority("test"), "frontend");
  foreign_certificate.member.tls.ca_certificate = authority_.get_certificate();
  GrpcTransportOptions foreign_generation = make_options(Role::frontend, "frontend");
  foreign_generation.cluster_generation = 8;
  bool has_other_generation = false;
  foreign_generation.on_other_generation = [&] { has_other_generation = true; };

  for (const GrpcTransportOptions& options : {foreign_certificate, foreign_generation}) {
    Process frontend(loop_, options);
    EXPECT_FALSE(send_until_received(frontend, make_ike_message("refused"), 1s));
  }
  const Process frontend(loop_, foreign_generation);
  EXPECT_TRUE(run_until(
      loop_, [&] { return has_other_generation; }, 60s));
}

}  // namespace
}  // namespace ipsecgw
