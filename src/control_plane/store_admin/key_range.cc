#include "control_plane/store_admin/key_range.h"

#include <algorithm>
#include <set>

#include "control_plane/store/range_page_size.h"
#include "control_plane/store/record_key.h"

namespace ipsecgw {

namespace etcd = proto::etcd;

namespace {

Expected<void> visit_pages(const PageReader& read_page, const KeyRange& range, Revision revision,
                           const PageVisitor& visit_page) {
  RangePageSize page_size;
  etcd::RangeRequest request;
  request.set_revision(revision);
  for (std::vector<KeyRange> stack{range}; !stack.empty();) {
    request.set_key(stack.back().first_key);
    request.set_range_end(stack.back().end_key);
    request.set_limit(page_size.get_key_count());
    Expected<etcd::RangeResponse> page = read_page(request);
    if (!page && page_size.record_failure()) continue;
    if (!page) return make_unexpected(page.error());
    page_size.record_success();
    const std::vector<KeyRange> remaining_ranges = split_remaining_range(stack.back(), *page);
    stack.pop_back();
    stack.insert(stack.end(), remaining_ranges.rbegin(), remaining_ranges.rend());
    RETURN_IF_ERROR(visit_page({std::make_move_iterator(page->mutable_kvs()->begin()),
                                std::make_move_iterator(page->mutable_kvs()->end())}));
    if (request.revision() == 0) request.set_revision(page->header().revision());
  }
  return {};
}

}  // namespace

KeyRange get_prefix_range(std::string_view prefix) {
  KeyRange range{std::string(prefix), std::string(prefix)};
  ++range.end_key.back();
  return range;
}

std::vector<KeyRange> list_ranges_except(std::span<const std::string_view> table_names) {
  std::set<KeyRange> omitted_ranges;
  for (const std::string_view table_name : table_names) {
    omitted_ranges.insert(get_prefix_range(get_table_prefix(table_name)));
  }
  std::vector<KeyRange> ranges{get_prefix_range(store_key_prefix)};
  for (const KeyRange& omitted : omitted_ranges) {
    ranges.push_back({omitted.end_key, std::exchange(ranges.back().end_key, omitted.first_key)});
  }
  return ranges;
}

Expected<std::vector<etcd::KeyValue>> read_key_range(StoreClient& client, const Endpoint& endpoint,
                                                     const KeyRange& range, Revision revision) {
  const auto read_page = [&](const etcd::RangeRequest& request) {
    return client.call_method(endpoint, etcd_methods::range, request);
  };
  return read_key_pages(read_page, range, revision);
}

Expected<std::vector<etcd::KeyValue>> read_key_pages(const PageReader& read_page,
                                                     const KeyRange& range, Revision revision) {
  std::vector<etcd::KeyValue> entries;
  RETURN_IF_ERROR(visit_pages(read_page, range, revision, [&](std::vector<etcd::KeyValue> page) {
    std::ranges::move(page, std::back_inserter(entries));
    return Expected<void>();
  }));
  return entries;
}

Expected<void> visit_key_range(StoreClient& client, const Endpoint& endpoint, const KeyRange& range,
                               Revision revision, const PageVisitor& visit_page) {
  constexpr std::int64_t max_page_key_count = 256;
  const auto read_page = [&](etcd::RangeRequest request) {
    request.set_limit(std::min(request.limit(), max_page_key_count));
    return client.call_method(endpoint, etcd_methods::range, request);
  };
  return visit_pages(read_page, range, revision, visit_page);
}

void add_put_operation(etcd::TxnRequest& request, std::string_view key, const std::string& value) {
  etcd::PutRequest& put = *request.add_success()->mutable_put();
  put.set_key(std::string(key));
  put.set_value(value);
}

void add_revision_comparison(etcd::TxnRequest& request, std::string_view key,
                             Revision mod_revision) {
  etcd::Compare& comparison = *request.add_compare();
  comparison.set_key(std::string(key));
  comparison.set_target(etcd::Compare::MOD);
  comparison.set_mod_revision(mod_revision);
}

}  // namespace ipsecgw
