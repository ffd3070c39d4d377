#pragma once

#include "control_plane/store_admin/store_client.h"

namespace ipsecgw {

// Makes the store's generation at least min_number, and returns it. That records that the store may
// have lost writes, so the controllers check every tunnel's peer.
[[nodiscard]] Expected<std::uint32_t> raise_store_generation(StoreClient& client,
                                                             const Endpoint& endpoint,
                                                             std::uint32_t min_number);

// A store whose disks were all emptied starts with generation 0, so no controller initializes it if
// min_number is higher. For such a store, this returns the generation that a restore must write,
// and lets client use it. Otherwise client requires min_number. It writes nothing.
[[nodiscard]] Expected<std::optional<proto::StoreGeneration>> prepare_empty_store(
    StoreClient& client, const std::vector<Endpoint>& endpoints, std::uint32_t min_number);

}  // namespace ipsecgw
