// ApiServer and ApiClient over TLS on the loopback interface.
#include "control_plane/api/api_server.h"

#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "control_plane/api/client.h"
#include "control_plane/api/http/https_client.h"
#include "control_plane/api/http/server_messages.h"
#include "control_plane/scheduler/testing/test_control_plane.h"
#include "shared/common/asio_event_loop.h"
#include "shared/common/field_reader.h"
#include "shared/common/testing/temporary_directory.h"
#include "shared/crypto/testing/tls_authority.h"
#include "shared/server/http_server.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

const std::string token = "0123456789abcdef";
const Endpoint any_loopback_port{IpAddress::parse("127.0.0.1").value(), 0};

template <typename T>
std::string get_error_text(const Expected<T>& result) {
  return result ? "" : result.error().to_string();
}

class ApiServerTest : public testing::Test {
 protected:
  ApiServerTest() {
    for (const std::size_t index : {1, 2}) {
      TestControlPlane::Controller& controller = control_plane_.get_controller(index);
      servers_.push_back(ApiServer::start(config_, controller.context, controller.client).value());
      client_config_.endpoints.push_back(servers_.back()->get_endpoint().to_string());
    }
    loop_thread_ = std::jthread([this] { loop_.run(); });
  }
  ~ApiServerTest() override { loop_.stop(); }

  void run_on_loop(const Task& task) {
    const auto packaged_task = std::make_shared<std::packaged_task<void()>>(task);
    const std::future<void> completion = packaged_task->get_future();
    loop_.post_task([packaged_task] { (*packaged_task)(); });
    completion.wait();
  }

  void disconnect_store(std::size_t controller_index) {
    run_on_loop([&] {
      control_plane_.get_controller(controller_index).store.set_call_policy([] {
        return MemoryStoreClient::CallBehavior{.is_request_lost = true, .timeout = 1ms};
      });
    });
  }

  void store_tenants(int tenant_count) {
    run_on_loop([&] {
      proto::TenantRecord tenant;
      for (int number = 0; number < tenant_count; ++number) {
        tenant.set_name(fmt::format("t{:04}", number));
        control_plane_.put_record(&ClusterState::tenants, tenant.name(), tenant);
      }
    });
  }

  std::unique_ptr<ApiClient> create_client() { return ApiClient::create(client_config_).value(); }

  // Sends request to the first server on a new connection.
  HttpResponse send_request(const HttpRequest& request) {
    const HttpsOrigin origin{"127.0.0.1", servers_[0]->get_endpoint().port};
    return HttpsClient::create(authority_.get_certificate())
        .value()
        ->send_request(origin, request, 1min, 1min)
        .value();
  }

  TlsAuthority authority_{"test"};
  IssuedCertificate certificate_ = authority_.issue_certificate("api", {"127.0.0.1"});
  ApiConfig config_{any_loopback_port, copy_to_secret(as_byte_span(token)),
                    certificate_.certificate,
                    copy_to_secret(as_byte_span(certificate_.private_key))};
  ApiClientConfig client_config_{.token = token, .ca_certificate = authority_.get_certificate()};
  AsioEventLoop loop_;
  TestControlPlane control_plane_{loop_};
  std::vector<std::unique_ptr<ApiServer>> servers_;
  std::jthread loop_thread_;
};

TEST_F(ApiServerTest, CreatesReadsAndDeletes) {
  const auto client = create_client();
  const Json tenant{{"name", "acme"}};

  EXPECT_EQ(client->post_resource("/v1/tenants", tenant).value().at("name"), "acme");
  const auto duplicate = client->post_resource("/v1/tenants", tenant);
  ASSERT_EQ(get_error_text(duplicate), "name: tenant 'acme' already exists");
  EXPECT_EQ(duplicate.error().code, ErrorCode::already_exists);
  EXPECT_TRUE(client->delete_resource("/v1/tenants/acme"));
  EXPECT_EQ(get_error_text(client->get_resource("/v1/tenants/acme")),
            "tenant: 'acme' does not exist");
}

TEST_F(ApiServerTest, ClientJoinsPages) {
  store_tenants(2001);

  const Json tenants = create_client()->list_resources("/v1/tenants").value();

  ASSERT_EQ(tenants.size(), 2001U);
  EXPECT_EQ(tenants.back().at("name"), "t2000");
}

TEST_F(ApiServerTest, RequiresTheToken) {
  for (const std::string& value :
       std::vector<std::string>{"", token, "Bearer", "Bearer " + token + "0"}) {
    EXPECT_EQ(send_request({"GET", "/v1/tenants", value}).status, HttpStatus::unauthorized)
        << value;
  }
  EXPECT_EQ(send_request({"GET", "/v1/tenants", "bearer  " + token}).status, HttpStatus::ok);
}

TEST_F(ApiServerTest, RefusesOversizedAndMalformedRequests) {
  const std::string authorization = "Bearer " + token;

  EXPECT_EQ(
      send_request({"POST", "/v1/tenants", authorization, "", std::string(3 << 20, ' ')}).status,
      HttpStatus::content_too_large);
  EXPECT_EQ(send_request({"GET", "/v1/tenants", authorization, std::string(40'000, 'k')}).status,
            HttpStatus::header_fields_too_large);
  EXPECT_EQ(send_request({"GET", "/v1/ten ants", authorization}).status, HttpStatus::bad_request);
}

TEST_F(ApiServerTest, ClientVerifiesTheIssuerAndTheHost) {
  client_config_.ca_certificate = TlsAuthority("other").get_certificate();
  EXPECT_THAT(get_error_text(create_client()->get_resource("/v1/tenants")),
              HasSubstr("certificate verify failed"));

  client_config_.ca_certificate = authority_.get_certificate();
  client_config_.endpoints = {
      fmt::format("https://localhost:{}/", servers_[0]->get_endpoint().port)};
  EXPECT_THAT(get_error_text(create_client()->get_resource("/v1/tenants")),
              HasSubstr("certificate verify failed"));
}

TEST_F(ApiServerTest, ClientFailsOverUntilNoControllerRemains) {
  const auto client = create_client();
  ASSERT_TRUE(client->get_resource("/v1/tenants"));

  run_on_loop([this] { servers_[0].reset(); });
  EXPECT_TRUE(client->get_resource("/v1/tenants"));

  run_on_loop([this] { servers_[1].reset(); });
  EXPECT_THAT(get_error_text(client->get_resource("/v1/tenants")), HasSubstr("refused"));
}

TEST_F(ApiServerTest, ClientSkipsHungControllerBeforeAttemptTimeout) {
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor listener(context,
                                                {boost::asio::ip::address_v4::loopback(), 0});
  client_config_.endpoints[0] = fmt::format("127.0.0.1:{}", listener.local_endpoint().port());
  client_config_.attempt_timeout = 24h;
  EXPECT_LE(client_config_.first_connect_timeout, 250ms);
  // The live controller must not miss it too, or a second round would wait for the hung one.
  client_config_.first_connect_timeout = 5s;

  EXPECT_EQ(get_error_text(create_client()->get_resource("/v1/tenants")), "");
}

TEST_F(ApiServerTest, ClientReachesControllerThatMissesFirstConnectTimeout) {
  client_config_.first_connect_timeout = 0s;

  EXPECT_EQ(get_error_text(create_client()->get_resource("/v1/tenants")), "");
}

TEST_F(ApiServerTest, ChangeIsAppliedOnceIfAControllerPausesBeforeItResponds) {
  std::promise<HttpStatus> first_status;
  std::once_flag is_forwarded;
  const auto forward_without_response = [&](const ExchangeHandle& exchange) {
    exchange->read_body(nullptr, [&, exchange](std::string body) {
      const HttpRequest request = to_api_request(exchange->get_header(), std::move(body));
      std::call_once(is_forwarded, [&] { first_status.set_value(send_request(request).status); });
    });
  };
  const auto paused_server =
      HttpServer::start({any_loopback_port,
                         ServerIdentity{config_.certificate, config_.private_key},
                         max_request_body_size, forward_without_response})
          .value();
  client_config_.endpoints[0] = paused_server->get_endpoint().to_string();
  // The request must reach paused_server, however long a stall delays the handshake.
  client_config_.first_connect_timeout = 1min;

  EXPECT_EQ(get_error_text(create_client()->post_resource("/v1/tenants", {{"name", "acme"}})), "");

  std::future<HttpStatus> status = first_status.get_future();
  ASSERT_EQ(status.wait_for(1min), std::future_status::ready);
  EXPECT_EQ(status.get(), HttpStatus::created);
}

TEST_F(ApiServerTest, ClientOutlastsThreeRoundsWhileALiveControllerKeepsAChangeWaiting) {
  std::atomic<int> attempt_count = 0;
  const auto answer_fourth_attempt = [&](const ExchangeHandle& exchange) {
    exchange->read_body(nullptr, [&, exchange](const std::string& /*body*/) {
      if (++attempt_count >= 4) exchange->send_response({.status = 200, .body = "{}"});
    });
  };
  const auto slow_server =
      HttpServer::start({any_loopback_port,
                         ServerIdentity{config_.certificate, config_.private_key},
                         max_request_body_size, answer_fourth_attempt})
          .value();
  client_config_.endpoints = {slow_server->get_endpoint().to_string()};
  client_config_.attempt_timeout = client_config_.first_connect_timeout = 1s;

  EXPECT_EQ(get_error_text(create_client()->post_resource("/v1/nodes/drain", {})), "");
}

TEST_F(ApiServerTest, ClientAcceptsStaleDataOnlyIfNoControllerReachesTheStore) {
  ASSERT_TRUE(create_client()->post_resource("/v1/tenants", {{"name", "acme"}}));
  disconnect_store(1);
  run_on_loop([this] { control_plane_.get_controller(1).store.set_watch_delay(1h); });
  EXPECT_TRUE(create_client()->post_resource("/v1/tenants", {{"name", "other"}}));
  EXPECT_TRUE(create_client()->get_resource("/v1/tenants/other"));

  disconnect_store(2);
  EXPECT_TRUE(create_client()->get_resource("/v1/tenants/acme"));
  EXPECT_THAT(get_error_text(create_client()->delete_resource("/v1/tenants/acme")),
              HasSubstr("the store does not answer"));
}

TEST_F(ApiServerTest, ControllerWithoutTheStoreDoesNotRefuseANewToken) {
  disconnect_store(1);
  run_on_loop([this] { control_plane_.get_controller(1).store.set_watch_delay(1h); });
  client_config_.token =
      create_client()->post_resource("/v1/operator-tokens", {{"name", "new"}}).value().at("token");

  EXPECT_EQ(send_request({"GET", "/v1/tenants", "Bearer " + client_config_.token}).status,
            HttpStatus::service_unavailable);
  EXPECT_EQ(get_error_text(create_client()->get_resource("/v1/tenants")), "");
}

TEST_F(ApiServerTest, ClientFindsTheControllerThatAcceptsItsTokenDuringARotation) {
  const std::string renewed_token = token + "-renewed";
  run_on_loop([&] {
    TestControlPlane::Controller& controller = control_plane_.get_controller(0);
    config_.token = copy_to_secret(as_byte_span(renewed_token));
    servers_.push_back(ApiServer::start(config_, controller.context, controller.client).value());
  });
  client_config_.endpoints.push_back(servers_.back()->get_endpoint().to_string());

  client_config_.token = renewed_token;
  EXPECT_EQ(get_error_text(create_client()->post_resource("/v1/tenants", {{"name", "acme"}})), "");
  client_config_.token = token + "-wrong";
  EXPECT_EQ(get_error_text(create_client()->get_resource("/v1/tenants")), "the token is not valid");

  // The controller that might accept the token is down.
  client_config_.endpoints.back() = "127.0.0.1:1";
  const auto result = create_client()->get_resource("/v1/tenants");
  ASSERT_THAT(get_error_text(result), HasSubstr("(the token is not valid); 127.0.0.1:1 ("));
  EXPECT_EQ(result.error().code, ErrorCode::unauthenticated);
}

TEST_F(ApiServerTest, StartNamesTheSettingAtFault) {
  TestControlPlane::Controller& controller = control_plane_.get_controller(0);
  run_on_loop([&] {
    config_.endpoint = servers_[0]->get_endpoint();
    EXPECT_THAT(get_error_text(ApiServer::start(config_, controller.context, controller.client)),
                HasSubstr("api.endpoint: cannot listen"));
    config_.certificate = authority_.get_certificate();
    EXPECT_THAT(get_error_text(ApiServer::start(config_, controller.context, controller.client)),
                HasSubstr("api.key_file"));
  });
}

TEST(ApiConfigTest, ReadsATokenWithCrlfAndRefusesAShortOne) {
  const TemporaryDirectory directory;
  directory.write_file("pem", TlsAuthority("test").get_certificate());
  const auto read_config = [&](const std::string& token_text) {
    directory.write_file("token", token_text);
    FieldReader reader({{"endpoint", "127.0.0.1:8443"},
                        {"token_file", "token"},
                        {"certificate_file", "pem"},
                        {"key_file", "pem"}},
                       directory.get_path());
    return read_api_config(reader);
  };

  EXPECT_EQ(as_string_view(read_config(token + "\r\n").value().token), token);
  EXPECT_THAT(get_error_text(read_config("short")), HasSubstr("token_file: expected at least 16"));
}

TEST(HttpsOriginTest, ParsesOnlyHttpsOrigins) {
  EXPECT_EQ(HttpsOrigin::parse("HTTPS://gw.example").value().to_string(), "gw.example:443");
  EXPECT_EQ(HttpsOrigin::parse("[::1]:8443").value(), (HttpsOrigin{"::1", 8443}));
  for (const char* text : {"", "http://gw:80", "gw:70000", "https://gw/v1", "user@gw:1", "a b"}) {
    EXPECT_FALSE(HttpsOrigin::parse(text)) << text;
  }
}

}  // namespace
}  // namespace ipsecgw
