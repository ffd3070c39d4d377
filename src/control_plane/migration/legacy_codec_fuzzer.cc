// A value of an earlier format: it never has the current format too.
#include "control_plane/migration/legacy_codec.h"
#include "control_plane/migration/store_migration.h"
#include "control_plane/migration/testing/legacy_store.h"
#include "fuzz/fuzz_target.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::fuzz {
namespace {

constexpr std::string_view fuzzed_key = "ipsecgw/traffic/1";

}  // namespace

std::vector<Bytes> make_seeds() {
  proto::TenantRecord tenant;
  tenant.set_name("acme");
  const std::string value = migration::encode_legacy_record(fuzzed_key, tenant);
  return make_text_seeds({value, '\2' + value, '\1' + tenant.SerializeAsString(), "\2migration"});
}

void run_input(ByteSpan input) {
  const std::string_view value = as_string_view(input);
  std::ignore = migration::needs_migration(value);
  const auto record = migration::decode_legacy_record(fuzzed_key, value);
  if (!record) return;
  proto::TenantRecord tenant;
  IPSECGW_CHECK(decode_record(fuzzed_key, value, tenant) == RecordStatus::damaged,
                "a value of {} bytes has two formats", value.size());
  IPSECGW_CHECK(record->size() < value.size(), "{} bytes decode to {}", value.size(),
                record->size());
}

}  // namespace ipsecgw::fuzz
