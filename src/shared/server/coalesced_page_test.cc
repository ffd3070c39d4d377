#include "shared/server/coalesced_page.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace ipsecgw {
namespace {

struct FakeExchange final : HttpExchange {
  [[nodiscard]] const RequestHeader& get_header() const override { return header; }
  [[nodiscard]] bool is_connection_open() const override { return is_open; }
  void set_authenticated_client(std::string /*client*/) override { FAIL(); }
  void read_body(std::shared_ptr<void> /*reservation*/, BodyCallback /*on_body*/) override {
    FAIL();
  }
  void send_response(ServerResponse response) override { body.set_value(response.body); }

  RequestHeader header;
  bool is_open = true;
  std::promise<std::string> body;
};

TEST(CoalescedPageTest, RendersOnceForTheRequestsThatPrecedeTheRendering) {
  const auto late_exchange = std::make_shared<FakeExchange>();
  int render_count = 0;
  CoalescedPage page([&] {
    if (++render_count == 1) page.enqueue_request(late_exchange);
    return ServerResponse{.body = std::to_string(render_count)};
  });
  std::vector<std::shared_ptr<FakeExchange>> early_exchanges(100);
  for (auto& exchange : early_exchanges) {
    exchange = std::make_shared<FakeExchange>();
    page.enqueue_request(exchange);
  }

  const std::jthread thread(std::bind_front(&CoalescedPage::serve_requests, &page));

  for (const auto& exchange : early_exchanges) EXPECT_EQ(exchange->body.get_future().get(), "1");
  EXPECT_EQ(late_exchange->body.get_future().get(), "2");
}

TEST(CoalescedPageTest, ReleasesTheRequestOfAClosedConnection) {
  CoalescedPage page([] { return ServerResponse(); });
  const auto exchange = std::make_shared<FakeExchange>();
  page.enqueue_request(exchange);
  exchange->is_open = false;

  page.enqueue_request(std::make_shared<FakeExchange>());

  EXPECT_EQ(exchange.use_count(), 1);
}

}  // namespace
}  // namespace ipsecgw
