#pragma once

namespace google::protobuf {
class Message;
}

namespace ipsecgw {

// Whether to_ip_address() accepts each field named *address, in message and all nested messages.
[[nodiscard]] bool has_valid_addresses(const google::protobuf::Message& message);

}  // namespace ipsecgw
