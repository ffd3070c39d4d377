#pragma once

#include <string>

#include "shared/common/error.h"

namespace ipsecgw {

class FieldReader;

// PEM text. The certificate's common name is the role: controller, node, frontend or store.
// Controllers and store members also have that name as a DNS subject alternative name.
struct TlsCredentials {
  std::string ca_certificate;
  std::string certificate;
  std::string private_key;
};

// Reads the files named by ca_file, certificate_file and key_file. Fails unless each holds what its
// name says and the key is the certificate's, because gRPC would report that only as a timeout.
[[nodiscard]] TlsCredentials read_tls_credentials(FieldReader& reader);

}  // namespace ipsecgw
