// Reads and writes of raw store keys, for commands that have no Store.
#pragma once

#include <functional>
#include <span>

#include "control_plane/store/range_split.h"
#include "control_plane/store_admin/store_client.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

[[nodiscard]] KeyRange get_prefix_range(std::string_view prefix);
// Returns the ranges of all the gateway's keys that are outside the tables.
[[nodiscard]] std::vector<KeyRange> list_ranges_except(
    std::span<const std::string_view> table_names);

// Returns the keys of range as they were at revision, or at the first read if that is zero.
[[nodiscard]] Expected<std::vector<proto::etcd::KeyValue>> read_key_range(StoreClient& client,
                                                                          const Endpoint& endpoint,
                                                                          const KeyRange& range,
                                                                          Revision revision = 0);

// As read_key_range(), but it holds only one page, whose size is bounded even with large records.
// An error of visit_page ends the read.
using PageVisitor = std::function<Expected<void>(std::vector<proto::etcd::KeyValue> entries)>;
[[nodiscard]] Expected<void> visit_key_range(StoreClient& client, const Endpoint& endpoint,
                                             const KeyRange& range, Revision revision,
                                             const PageVisitor& visit_page);

using PageReader =
    std::function<Expected<proto::etcd::RangeResponse>(const proto::etcd::RangeRequest&)>;
// As read_key_range(). A page that fails is requested again with fewer keys.
[[nodiscard]] Expected<std::vector<proto::etcd::KeyValue>> read_key_pages(
    const PageReader& read_page, const KeyRange& range, Revision revision);

void add_put_operation(proto::etcd::TxnRequest& request, std::string_view key,
                       const std::string& value);
void add_revision_comparison(proto::etcd::TxnRequest& request, std::string_view key,
                             Revision mod_revision);

}  // namespace ipsecgw
