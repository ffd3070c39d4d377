#include "shared/server/coalesced_page.h"

#include <thread>
#include <utility>

namespace ipsecgw {

void CoalescedPage::enqueue_request(ExchangeHandle exchange) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(waiting_exchanges_,
                [](const ExchangeHandle& other) { return !other->is_connection_open(); });
  waiting_exchanges_.push_back(std::move(exchange));
  request_arrival_.notify_one();
}

void CoalescedPage::serve_requests(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!request_arrival_.wait(lock, stop_token, [this] { return !waiting_exchanges_.empty(); })) {
      return;
    }
    const std::vector<ExchangeHandle> exchanges = std::exchange(waiting_exchanges_, {});
    lock.unlock();
    const ServerResponse response = render_page_();
    for (const ExchangeHandle& exchange : exchanges) exchange->send_response(response);
    std::this_thread::sleep_for(min_render_interval);
  }
}

}  // namespace ipsecgw
