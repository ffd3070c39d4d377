#include "shared/server/process_monitor.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <systemd/sd-daemon.h>

#include <thread>

#include "shared/common/blocking_call.h"
#include "shared/server/coalesced_page.h"
#include "shared/server/http_server.h"

namespace ipsecgw {
namespace {

constexpr int notifications_per_watchdog_timeout = 4;

prometheus::MetricFamily to_metric_family(const Metric& metric) {
  const bool is_counter = metric.type == MetricType::counter;
  prometheus::MetricFamily family{
      .name = metric.name,
      .help = metric.help,
      .type = is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge};
  for (const MetricSample& sample : metric.samples) {
    prometheus::ClientMetric& output = family.metric.emplace_back();
    for (const auto& [name, value] : sample.labels) output.label.push_back({name, value});
    (is_counter ? output.counter.value : output.gauge.value) = sample.value;
  }
  return family;
}

ServerResponse make_text_response(unsigned status, std::string body) {
  return {status, {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}}, std::move(body)};
}

ServerResponse make_check_response(const std::string& problem) {
  return problem.empty() ? make_text_response(200, "ok\n")
                         : make_text_response(503, problem + '\n');
}

class ProcessMonitor {
 public:
  ProcessMonitor(EventLoop& loop, ProcessProbes probes)
      : loop_(loop), probes_(std::move(probes)), watchdog_timer_(loop) {
    std::uint64_t timeout_microseconds = 0;
    if (sd_watchdog_enabled(/*unset_environment=*/0, &timeout_microseconds) <= 0) return;
    watchdog_timer_.start_periodic(
        std::chrono::microseconds(timeout_microseconds) / notifications_per_watchdog_timeout,
        [this] { run_after_threads([] { sd_notify(/*unset_environment=*/0, "WATCHDOG=1"); }); });
  }

  Expected<void> start_server(const Endpoint& endpoint) {
    pages_.try_emplace("/metrics", [this] { return make_text_response(200, format_metrics()); });
    for (const bool checks_readiness : {false, true}) {
      pages_.try_emplace(checks_readiness ? "/readyz" : "/healthz", [this, checks_readiness] {
        return make_check_response(find_problem(checks_readiness));
      });
    }
    auto server =
        HttpServer::start({.endpoint = endpoint,
                           .handle_request = std::bind_front(&ProcessMonitor::handle_request, this),
                           .describe_invalid_request = make_text_response});
    if (!server) {
      return make_field_error(server.error().code, "metrics_endpoint", "{}",
                              server.error().message);
    }
    server_ = std::move(*server);
    for (auto& [path, page] : pages_) {
      page_threads_.emplace_back(std::bind_front(&CoalescedPage::serve_requests, &page));
    }
    return {};
  }

 private:
  void handle_request(const ExchangeHandle& exchange) {
    const RequestHeader& header = exchange->get_header();
    const auto page = pages_.find(header.target.substr(0, header.target.find('?')));
    if (page != pages_.end() && (header.method == "GET" || header.method == "HEAD")) {
      return page->second.enqueue_request(exchange);
    }
    exchange->send_response(
        make_text_response(404, "expected GET /metrics, /healthz or /readyz\n"));
  }

  [[nodiscard]] std::string format_metrics() const {
    std::vector<prometheus::MetricFamily> families;
    for (const Metric& metric : probes_.collect_metrics()) {
      families.push_back(to_metric_family(metric));
    }
    return prometheus::TextSerializer().Serialize(families);
  }

  [[nodiscard]] std::string find_problem(bool checks_readiness) const {
    std::optional problem = call_on_loop<std::string>(loop_, [this](const CheckCallback& callback) {
      run_after_threads([callback] { callback(""); });
    });
    if (problem && checks_readiness)
      problem = call_on_loop<std::string>(loop_, probes_.check_readiness);
    return problem.value_or("the check timed out");
  }

  // task runs on whichever thread is last.
  void run_after_threads(const Task& task) const {
    const auto pending_count =
        std::make_shared<std::atomic<std::size_t>>(probes_.threads.size() + 1);
    const Task report_progress = [pending_count, task] {
      if (--*pending_count == 0) task();
    };
    for (const auto& post_task : probes_.threads) post_task(report_progress);
    report_progress();
  }

  EventLoop& loop_;
  const ProcessProbes probes_;
  Timer watchdog_timer_;
  std::map<std::string, CoalescedPage> pages_;  // By path.
  std::unique_ptr<HttpServer> server_;
  std::vector<std::jthread> page_threads_;  // One each, so that a hung check delays no other page.
};

}  // namespace

Expected<std::shared_ptr<void>> start_process_monitor(EventLoop& loop,
                                                      const std::optional<Endpoint>& endpoint,
                                                      ProcessProbes probes) {
  auto monitor = std::make_shared<ProcessMonitor>(loop, std::move(probes));
  if (endpoint) RETURN_IF_ERROR(monitor->start_server(*endpoint));
  return std::shared_ptr<void>(std::move(monitor));
}

}  // namespace ipsecgw
