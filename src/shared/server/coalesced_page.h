#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>
#include <vector>

#include "shared/common/time.h"
#include "shared/server/http_exchange.h"

namespace ipsecgw {

// A page that anybody may request, and that takes time of the process's other threads. It is
// rendered once for all waiting requests, so that time does not grow with the request rate.
class CoalescedPage {
 public:
  static constexpr Duration min_render_interval = 20ms;

  // render_page may block.
  explicit CoalescedPage(std::function<ServerResponse()> render_page)
      : render_page_(std::move(render_page)) {}

  // Thread-safe. The response is rendered after this call.
  void enqueue_request(ExchangeHandle exchange);
  // Answers requests on the calling thread until stop_token is set.
  void serve_requests(const std::stop_token& stop_token);

 private:
  std::function<ServerResponse()> render_page_;
  std::mutex mutex_;
  std::condition_variable_any request_arrival_;
  std::vector<ExchangeHandle> waiting_exchanges_;
};

}  // namespace ipsecgw
