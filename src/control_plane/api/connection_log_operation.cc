#include "control_plane/api/connection_log_operation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/resource_listing.h"
#include "control_plane/catalog/not_found_error.h"
#include "control_plane/connection_log/log_chunks.h"
#include "control_plane/store/compressed_message.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Chunks are read one after another, so this bounds the duration of a request.
constexpr std::size_t max_page_chunk_count = 128;

// Names one entry.
struct LogCursor {
  std::uint64_t number = 0;
  std::uint32_t tag = 0;
  std::uint32_t entry_index = 0;
};

std::string format_log_cursor(const LogCursor& cursor) {
  return fmt::format("{}-{}-{}", cursor.number, cursor.tag, cursor.entry_index);
}

Expected<LogCursor> parse_log_cursor(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '-');
  LogCursor cursor;
  if (parts.size() == 3 && absl::SimpleAtoi(parts[0], &cursor.number) &&
      absl::SimpleAtoi(parts[1], &cursor.tag) && absl::SimpleAtoi(parts[2], &cursor.entry_index)) {
    return cursor;
  }
  return make_error(ErrorCode::invalid_argument, "expected the cursor of a log entry, got {}",
                    quote_text(text));
}

Expected<std::string> parse_log_filter(std::string_view text) {
  return absl::AsciiStrToLower(std::string(trim_whitespace(text)));
}

class LogPageBuilder : public std::enable_shared_from_this<LogPageBuilder> {
 public:
  explicit LogPageBuilder(ApiCall& call)
      : call_(call.shared_from_this()),
        context_(call.backend.context),
        limit_(read_page_limit(call.query)),
        is_descending_(
            call.query.read_optional("order", EnumParser<std::size_t>{{"oldest", "newest"}}) == 1U),
        name_(call.query.read_optional("name", parse_resource_name)),
        user_(call.query.read_optional("user", parse_log_filter)),
        address_(call.query.read_optional("address", IpAddress::parse)),
        cursor_(call.query.read_optional("after", parse_log_cursor)) {
    if (auto token = call.query.read_optional("page_token", parse_log_cursor)) cursor_ = token;
  }

  Expected<void> start_page() {
    const std::string& name = call_->resource.tenant;
    const proto::TenantRecord* tenant = context_.state.tenants.find_record(name);
    if (tenant == nullptr) return make_not_found_error("tenant", name);
    log_key_ = get_connection_log_key(name, tenant->uid());
    if (const auto* log = context_.state.connection_logs.find_record(log_key_)) log_ = *log;
    if (cursor_ && cursor_->number >= log_.end_number()) return make_cursor_error();
    number_ = is_descending_ ? log_.end_number() - 1 : log_.first_number();
    if (cursor_) number_ = is_descending_ ? cursor_->number : std::max(cursor_->number, number_);
    read_next_chunk();
    return {};
  }

 private:
  static tl::unexpected<Error> make_cursor_error() {
    return make_field_error(ErrorCode::failed_precondition, "after",
                            "the log lacks the entry of this cursor, as after a restore; list it "
                            "again without a cursor");
  }

  // number_ wraps around below zero.
  void read_next_chunk() {
    const bool is_last = number_ < log_.first_number() || number_ >= log_.end_number();
    if (is_last || (cursor_ && (item_count_ == limit_ || chunk_count_ >= max_page_chunk_count))) {
      return call_->send_response(make_page_response(
          items_, is_last ? nlohmann::json() : nlohmann::json(format_log_cursor(*cursor_))));
    }
    const auto handle_chunk = [builder = shared_from_this()](Expected<StoredLogChunk> stored) {
      builder->call_->backend.add_job([builder, stored = std::move(stored)] {
        const Expected<void> status =
            stored.and_then(std::bind_front(&LogPageBuilder::add_chunk, builder));
        status ? builder->read_next_chunk() : builder->call_->send_error(status.error());
        return false;
      });
    };
    read_log_chunk(context_.store, log_key_, number_,
                   call_->backend.scope.bind_callback(handle_chunk));
  }

  // A chunk that is absent has been trimmed during the request.
  Expected<void> add_chunk(const StoredLogChunk& stored) {
    proto::ConnectionLogEntries entries;
    if (stored.byte_count != 0 &&
        (!stored.chunk || !decompress_message(stored.chunk->compressed_entries(), entries))) {
      return make_error(ErrorCode::internal,
                        "record '{}' is damaged; run `ipsecgw store discard-damaged`",
                        get_log_chunk_key(log_key_, number_));
    }
    const std::int64_t step = is_descending_ ? -1 : 1;
    std::int64_t index = is_descending_ ? entries.entries_size() - 1 : 0;
    if (stored.chunk && cursor_ && cursor_->number == number_) {
      if (cursor_->tag != stored.chunk->tag() ||
          std::cmp_greater_equal(cursor_->entry_index, entries.entries_size())) {
        return make_cursor_error();
      }
      index = cursor_->entry_index + step;
    }
    if (stored.chunk) ++chunk_count_;
    for (; index >= 0 && index < entries.entries_size(); index += step) {
      if (item_count_ == limit_) return {};
      cursor_ = {number_, stored.chunk->tag(), static_cast<std::uint32_t>(index)};
      const proto::ConnectionLogEntry& entry = entries.entries(static_cast<int>(index));
      if (is_selected(entry)) add_item(entry);
    }
    number_ = is_descending_ ? number_ - 1 : number_ + 1;
    return {};
  }

  [[nodiscard]] bool is_selected(const proto::ConnectionLogEntry& entry) const {
    const WallTime time(entry.unix_milliseconds() * 1ms);
    return context_.loop.get_wall_time() - time <= connection_log_retention &&
           (!name_ || *name_ == entry.name()) && (!user_ || *user_ == entry.user()) &&
           (!address_ || to_ip_address(entry.peer().address()) == *address_ ||
            std::ranges::count(entry.leases(), to_proto(*address_)) != 0);
  }

  void add_item(const proto::ConnectionLogEntry& entry) {
    std::vector<std::string> addresses;
    for (const std::string& lease : entry.leases()) {
      addresses.push_back(to_ip_address(lease).to_string());
    }
    if (item_count_++ > 0) items_ += ',';
    items_ += serialize_json(
        {{"time", format_precise_timestamp(entry.unix_milliseconds())},
         {"kind", absl::AsciiStrToLower(proto::ConnectionLogEntry::Kind_Name(entry.kind()))},
         {"name", entry.name()},
         {"network", entry.network()},
         {"user", make_nullable(!entry.user().empty(), entry.user())},
         {"peer_endpoint", to_endpoint(entry.peer()).to_string()},
         {"addresses", addresses},
         {"reason", make_nullable(!entry.reason().empty(), entry.reason())},
         {"cursor", format_log_cursor(*cursor_)}});
  }

  std::shared_ptr<ApiCall> call_;
  const ControllerContext& context_;
  const std::size_t limit_;
  const bool is_descending_;
  const std::optional<std::string> name_;
  const std::optional<std::string> user_;
  const std::optional<IpAddress> address_;
  std::optional<LogCursor> cursor_;  // The last entry that was visited.
  std::string log_key_;
  proto::ConnectionLogRecord log_;
  std::uint64_t number_ = 0;  // Of the next chunk.
  std::size_t chunk_count_ = 0;
  std::size_t item_count_ = 0;
  std::string items_;
};

Expected<void> list_log_entries(ApiCall& call) {
  const auto builder = std::make_shared<LogPageBuilder>(call);
  RETURN_IF_ERROR(call.finish_reading());
  RETURN_IF_ERROR(call.check_store_available());
  return builder->start_page();
}

}  // namespace

ApiOperation make_connection_log_operation() {
  using enum FieldFlag;
  using enum FieldType;
  const FieldSpecs entry{
      {"time", text, "In RFC 3339 form"},
      {"kind", text, "What happened", none, "connected|disconnected|signed_in_again|peer_changed"},
      {"name", text, "The tunnel or session"},
      {"network", text, "Its network"},
      {"user", text, "The user of a session", nullable},
      {"peer_endpoint", text, "The device's public ADDRESS:PORT"},
      {"addresses", text, "The addresses that a session has leased", list},
      {"reason", text, "Why it was disconnected, if that is known", nullable},
      {"cursor", text, "The value of after that lists the following entries"}};
  return {.id = "list_log_entries",
          .method = "GET",
          .path = "/v1/tenants/{tenant}/log",
          .summary = "List the tenant's connections and disconnections of the last 7 days",
          .access = OperationAccess::tenant,
          .handler = list_log_entries,
          .query = make_page_parameters(
              {{"after", text, "Only entries that follow the one with this cursor", none, "CURSOR"},
               {"name", text, "Only this tunnel or session", none, "NAME"},
               {"user", text, "Only this user's sessions", none, "NAME"},
               {"address", text, "Only this public or leased address", none, "ADDRESS"},
               {"order", text, "Which entries are first. Default: oldest", none, "oldest|newest"}}),
          .result = make_page_spec(make_schema_spec("LogEntry", entry))};
}

}  // namespace ipsecgw
