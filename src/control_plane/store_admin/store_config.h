// The configuration file of `ipsecgw serve store`.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "shared/common/address.h"
#include "shared/common/time.h"
#include "shared/rpc/tls_credentials.h"

namespace ipsecgw {

struct StoreMember {
  std::string name;
  Endpoint client_endpoint;
  Endpoint peer_endpoint;
};

// etcd takes paths, and gRPC takes contents.
struct StoreTls {
  TlsCredentials credentials;
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

struct StoreConfig {
  StoreMember local_member;
  std::vector<StoreMember> other_members;
  std::filesystem::path data_directory;
  StoreTls tls;
  std::optional<Endpoint> metrics_endpoint;
  std::uint64_t quota_bytes = 0;
  Duration history_retention{};
};

// Leaves other fields unread.
[[nodiscard]] Expected<StoreConfig> read_store_config(FieldReader& reader);

}  // namespace ipsecgw
