// The stored form of a record in store format 1 (release 0.2.0) and 2 (0.3.0 and 0.4.0). A store of
// format 2 keeps each record of format 1 until that record changes.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace ipsecgw::migration {

// Returns the serialized record, or nullopt if value is damaged or has neither format.
[[nodiscard]] std::optional<std::string> decode_legacy_record(std::string_view store_key,
                                                              std::string_view value);

}  // namespace ipsecgw::migration
