// GET /v1/usage/entries: the rows of the usage log, in its order.
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>
#include <limits>
#include <vector>

#include "control_plane/api/resource_listing.h"
#include "control_plane/api/usage_operation.h"
#include "control_plane/store/usage_log.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

// Records are read one after another, so this bounds the duration of a request.
constexpr std::size_t max_entry_page_record_count = 128;

// The position after an entry.
struct UsageCursor {
  std::uint32_t number = 0;
  std::uint64_t tag = 0;
  std::uint32_t remaining_row_count = 0;  // Of that record.
};

std::string format_cursor(const UsageCursor& cursor) {
  return fmt::format("{}-{:016x}-{}", cursor.number, cursor.tag, cursor.remaining_row_count);
}

Expected<UsageCursor> parse_cursor(std::string_view text) {
  std::vector<std::string> parts = absl::StrSplit(std::string(text), '-');
  parts.resize(3);
  UsageCursor cursor;
  std::from_chars(parts[1].data(), parts[1].data() + parts[1].size(), cursor.tag, 16);
  if (parse_key(parts[0], cursor.number) && parse_key(parts[2], cursor.remaining_row_count) &&
      format_cursor(cursor) == text) {
    return cursor;
  }
  return make_error(ErrorCode::invalid_argument, "expected the cursor of a usage entry, got {}",
                    quote_text(text));
}

// Fails unless the log has every entry after cursor.
Expected<void> check_cursor(const ClusterState& state, const UsageCursor& cursor) {
  const proto::UsageStatusRecord& status = get_usage_status(state);
  const proto::UsageIndexRecord* entry = state.usage_index.find_record(cursor.number);
  if (entry != nullptr && entry->tag() == cursor.tag) return {};
  if (cursor.number == status.discarded_number() && cursor.tag == status.discarded_tag() &&
      cursor.remaining_row_count == 0) {
    return {};
  }
  return make_field_error(
      ErrorCode::failed_precondition, "after",
      "{}; list the entries again without a cursor, and skip each id that you have",
      cursor.number <= status.discarded_number()
          ? "entries after this cursor are discarded"
          : "the store lacks the entry of this cursor, as after a restore");
}

class EntryPageBuilder : public std::enable_shared_from_this<EntryPageBuilder> {
 public:
  EntryPageBuilder(ApiCall& call, std::size_t limit, const UsageCursor& cursor)
      : call_(call.shared_from_this()),
        context_(call.backend.context),
        limit_(limit),
        cursor_(cursor) {}

  void read_next_record() {
    if (const Expected<void> status = check_cursor(context_.state, cursor_); !status) {
      return call_->send_error(status.error());
    }
    const auto& index = context_.state.usage_index.get_entries();
    const auto entry = cursor_.remaining_row_count > 0 ? index.find(cursor_.number)
                                                       : index.upper_bound(cursor_.number);
    const bool is_last = entry == index.end();
    if (is_last || item_count_ == limit_ || ++record_count_ > max_entry_page_record_count) {
      return call_->send_response(
          make_page_response(items_, make_nullable(!is_last, format_cursor(cursor_))));
    }
    if (entry->first != cursor_.number) {
      cursor_ = {entry->first, entry->second.record.tag(),
                 std::numeric_limits<std::uint32_t>::max()};
    }
    const auto handle_record = [builder = shared_from_this()](Expected<proto::UsageRecord> record) {
      builder->call_->backend.add_job([builder, record = std::move(record)] {
        const Expected<void> status =
            record.and_then(std::bind_front(&EntryPageBuilder::add_items, builder));
        status ? builder->read_next_record() : builder->call_->send_error(status.error());
        return false;
      });
    };
    read_usage_record(context_.store, context_.state, cursor_.number,
                      call_->backend.scope.bind_callback(handle_record));
  }

 private:
  Expected<void> add_items(const proto::UsageRecord& record) {
    std::vector<proto::UsageRows> batch_rows;
    std::uint32_t remaining_row_count = 0;
    for (const proto::UsageBatch& batch : record.batches()) {
      ASSIGN_OR_RETURN(batch_rows.emplace_back(), decompress_usage_rows(batch));
      remaining_row_count += batch_rows.back().rows_size();
    }
    cursor_.remaining_row_count = std::min(cursor_.remaining_row_count, remaining_row_count);
    for (int batch_index = 0; batch_index < record.batches_size(); ++batch_index) {
      const proto::UsageRows& rows = batch_rows[batch_index];
      for (int row_index = 0; row_index < rows.rows_size() && item_count_ < limit_; ++row_index) {
        if (remaining_row_count-- > cursor_.remaining_row_count) continue;
        cursor_.remaining_row_count = remaining_row_count;
        add_item(record.batches(batch_index), row_index, rows.rows(row_index));
      }
    }
    return {};
  }

  void add_item(const proto::UsageBatch& batch, int row_index, const proto::UsageRow& row) {
    Json item =
        describe_usage(batch.unix_hour(), row.tenant(), row.name(), row.user(), row.counters());
    item["tenant_uid"] =
        make_nullable(row.tenant_uid() != 0, fmt::format("{:016x}", row.tenant_uid()));
    item["id"] = fmt::format("{:016x}-{}", batch.id(), row_index);
    item["cursor"] = format_cursor(cursor_);
    if (item_count_++ > 0) items_ += ',';
    items_ += serialize_json(item);
  }

  std::shared_ptr<ApiCall> call_;
  const ControllerContext& context_;
  std::size_t limit_;
  UsageCursor cursor_;
  std::size_t record_count_ = 0;
  std::size_t item_count_ = 0;
  std::string items_;
};

Expected<void> list_usage_entries(ApiCall& call) {
  const proto::UsageStatusRecord& status = get_usage_status(call.backend.context.state);
  const std::size_t limit = read_page_limit(call.query);
  const UsageCursor first_cursor =
      call.query.read_optional("after", parse_cursor)
          .value_or(UsageCursor{status.discarded_number(), status.discarded_tag()});
  const UsageCursor cursor =
      call.query.read_optional("page_token", parse_cursor).value_or(first_cursor);
  RETURN_IF_ERROR(call.finish_reading());
  RETURN_IF_ERROR(call.check_store_available());
  std::make_shared<EntryPageBuilder>(call, limit, cursor)->read_next_record();
  return {};
}

}  // namespace

ApiOperation make_usage_entries_operation() {
  using enum FieldFlag;
  using enum FieldType;
  FieldSpecs entry = get_common_usage_specs();
  entry.insert(entry.end(),
               {{"tenant_uid", text, "The tenant's uid. Null if it was not recorded", nullable},
                {"id", text, "Unique, and unchanged by a restore"},
                {"cursor", text, "The value of after that lists the later entries"}});
  return {.id = "list_usage_entries",
          .method = "GET",
          .path = "/v1/usage/entries",
          .summary = "List immutable usage entries in the order of their creation",
          .handler = list_usage_entries,
          .query = make_page_parameters(
              {{"after", text, "Only entries after the one with this cursor", none, "CURSOR"}}),
          .result = make_page_spec(make_schema_spec("UsageEntry", entry))};
}

}  // namespace ipsecgw
