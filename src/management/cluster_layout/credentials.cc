#include "management/cluster_layout/credentials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <map>
#include <set>

#include "shared/common/file.h"
#include "shared/common/random.h"
#include "shared/crypto/certificate_authority.h"
#include "shared/crypto/master_key.h"
#include "shared/crypto/master_key_file.h"
#include "shared/crypto/pem.h"

namespace ipsecgw {
namespace {

namespace fs = std::filesystem;
using crypto::Certificate;

using CredentialFiles = std::map<std::string, std::string>;  // The content by file name.
using AddressSet = std::set<std::string>;

struct CertificateRole {
  const char* name;
  const char* authority_name;
  const char* common_name;
  const char* dns_name = nullptr;
  bool has_addresses = false;
};

constexpr std::array authority_names{"ca", "store-ca", "api-ca"};
constexpr std::string_view authority_name_prefix = "ipsecgw ";  // Of the common name.
constexpr auto certificate_roles = std::to_array<CertificateRole>({
    {"controller", "ca", "controller", "controller"},
    {"frontend", "ca", "frontend"},
    {"node", "ca", "node"},
    {"store", "store-ca", "store", "store", true},
    {"store-client", "store-ca", "controller"},
    {"api", "api-ca", "api", nullptr, true},
});

std::string format_secret_line(ByteSpan secret) {
  return fmt::format("{:02x}\n", fmt::join(secret, ""));
}

std::string generate_secret_line() {
  SecretBytes secret(MasterKey::key_size);
  SecureRandom().fill_bytes(secret);
  return format_secret_line(secret);
}

// Parses the last PEM block of a file with T::parse().
template <typename T>
Expected<T> parse_last_block(const CredentialFiles& files, const std::string& name,
                             std::string_view label) {
  const auto file = files.find(name);
  if (file == files.end())
    return make_error(ErrorCode::not_found, "the credentials have no {}", name);
  auto value = crypto::decode_pem(file->second, label).and_then([](const auto& blocks) {
    return T::parse(blocks.back());
  });
  if (!value) return make_error(value.error().code, "{}: {}", name, value.error().message);
  return value;
}

Expected<Certificate> read_certificate(const CredentialFiles& files, const std::string& name) {
  return parse_last_block<Certificate>(files, name + ".pem", crypto::certificate_label);
}

// Writes NAME.key, and returns the certificate of that key as PEM text.
std::string generate_certified_key(CredentialFiles& files, const std::string& name,
                                   const CertificateProfile& profile, const CertifiedKey* issuer) {
  const auto key = crypto::PrivateKey::generate(crypto::KeyType::p_256);
  files[name + ".key"] = crypto::encode_pem(key.encode_pkcs8(), crypto::private_key_label);
  return certify_key(key, profile, issuer, std::chrono::system_clock::now()).certificate.to_pem();
}

void add_authorities(CredentialFiles& files) {
  for (const std::string name : authority_names) {
    const CertificateProfile profile{
        .common_name = fmt::format("{}{} {:08x}", authority_name_prefix, name,
                                   SecureRandom().generate_integer<std::uint32_t>()),
        .max_path_length = 0};
    files[name + ".pem"] += generate_certified_key(files, name, profile, /*issuer=*/nullptr);
  }
}

Expected<CertifiedKey> read_newest_authority(const CredentialFiles& files,
                                             const std::string& name) {
  const std::string key_name = name + ".key";
  if (!files.contains(key_name)) {
    return make_error(ErrorCode::failed_precondition,
                      "the credentials have no {}, so replace the authorities, starting with "
                      "`ipsecgw credentials add-authorities`",
                      key_name);
  }
  ASSIGN_OR_RETURN(const auto certificate, read_certificate(files, name));
  ASSIGN_OR_RETURN(const auto key, parse_last_block<crypto::PrivateKey>(files, key_name,
                                                                        crypto::private_key_label));
  if (X509_check_private_key(certificate.get_handle(), key.get_handle()) != 1) {
    return make_error(ErrorCode::failed_precondition,
                      "{} is not the key of the last certificate in {}.pem, '{}'; put the issuing "
                      "authority last",
                      key_name, name, certificate.format_subject());
  }
  return CertifiedKey{certificate, key};
}

// A certificate verifies only until its authority expires. An operator's own stays as it is.
Expected<void> renew_newest_authorities(CredentialFiles& files) {
  for (const std::string name : authority_names) {
    ASSIGN_OR_RETURN(const CertifiedKey authority, read_newest_authority(files, name));
    const std::string subject = authority.certificate.format_subject();
    if (!subject.starts_with(fmt::format("CN={}", authority_name_prefix)) ||
        subject != authority.certificate.format_issuer()) {
      continue;
    }
    std::string& text = files[name + ".pem"];
    ASSIGN_OR_RETURN(auto old_blocks, crypto::decode_pem(text, crypto::certificate_label));
    old_blocks.pop_back();
    text.clear();
    for (const auto& block : old_blocks)
      text += crypto::encode_pem(block, crypto::certificate_label);
    text += renew_authority(authority, std::chrono::system_clock::now()).to_pem();
  }
  return {};
}

Expected<void> issue_certificate(CredentialFiles& files, const CertificateRole& role,
                                 const AddressSet& addresses) {
  ASSIGN_OR_RETURN(const CertifiedKey issuer, read_newest_authority(files, role.authority_name));
  CertificateProfile profile{.common_name = role.common_name};
  if (role.has_addresses) profile.alternative_names.assign(addresses.begin(), addresses.end());
  if (role.dns_name != nullptr) profile.alternative_names.emplace_back(role.dns_name);
  files[std::string(role.name) + ".pem"] =
      generate_certified_key(files, role.name, profile, &issuer);
  return {};
}

Expected<void> issue_certificates(CredentialFiles& files, const AddressSet& addresses) {
  for (const CertificateRole& role : certificate_roles) {
    RETURN_IF_ERROR(issue_certificate(files, role, addresses));
  }
  return {};
}

Expected<AddressSet> read_certified_addresses(const CredentialFiles& files) {
  ASSIGN_OR_RETURN(const Certificate certificate, read_certificate(files, "store"));
  AddressSet addresses;
  for (const crypto::AlternativeName& name : certificate.list_alternative_names()) {
    if (name.type != crypto::AlternativeName::Type::ip_address) continue;
    ASSIGN_OR_RETURN(const IpAddress address, IpAddress::from_bytes(name.value));
    addresses.insert(address.to_string());
  }
  return addresses;
}

// Until the certificates are renewed, running processes may not trust the newest authorities.
Expected<void> check_newest_authorities_in_use(const CredentialFiles& files) {
  for (const CertificateRole& role : certificate_roles) {
    ASSIGN_OR_RETURN(const Certificate authority, read_certificate(files, role.authority_name));
    ASSIGN_OR_RETURN(const Certificate certificate, read_certificate(files, role.name));
    if (X509_check_issued(authority.get_handle(), certificate.get_handle()) == X509_V_OK) continue;
    return make_error(ErrorCode::failed_precondition,
                      "{}.pem is from an old authority; once every process trusts the new ones, "
                      "run `ipsecgw credentials renew-certificates`",
                      role.name);
  }
  return {};
}

Expected<void> remove_old_authorities(CredentialFiles& files) {
  RETURN_IF_ERROR(check_newest_authorities_in_use(files));
  for (const std::string name : authority_names) {
    ASSIGN_OR_RETURN(const Certificate authority, read_certificate(files, name));
    files[name + ".pem"] = authority.to_pem();
  }
  return {};
}

Expected<void> change_master_keys(CredentialFiles& files, const fs::path& directory,
                                  CredentialChange change) {
  ASSIGN_OR_RETURN(SecretBytes versions, read_master_key_file(directory / "master-key"));
  const MasterKey master_key(std::move(versions));
  const bool is_addition = change == CredentialChange::add_master_key;
  const auto old_keys = files.find("old-master-keys");
  const ByteSpan last_key = master_key.get_version(master_key.get_version_count() - 1);
  if (!is_addition && old_keys != files.end() &&
      old_keys->second.find(format_secret_line(last_key)) != std::string::npos) {
    return make_error(ErrorCode::failed_precondition,
                      "the last key of {} is also in old-master-keys; remove that line, or make "
                      "it the first",
                      (directory / "master-key").string());
  }
  files["master-key"].clear();
  for (std::size_t index = 0; index < master_key.get_version_count(); ++index) {
    const bool is_kept = is_addition || index + 1 == master_key.get_version_count();
    files[is_kept ? "master-key" : "old-master-keys"] +=
        format_secret_line(master_key.get_version(index));
  }
  if (is_addition) files["master-key"] += generate_secret_line();
  return {};
}

Expected<CredentialFiles> read_files(const fs::path& directory) {
  CredentialFiles files;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    ASSIGN_OR_RETURN(files[entry.path().filename()], read_text_file(entry.path()));
  }
  if (!error) return files;
  return make_error(ErrorCode::not_found, "cannot read {}: {}", directory.string(),
                    error.message());
}

Expected<void> write_files(const fs::path& directory, const CredentialFiles& files) {
  const fs::path staging_directory = directory.string() + ".new";
  std::error_code error;
  fs::remove_all(staging_directory, error);
  RETURN_IF_ERROR(create_private_directory(staging_directory));
  for (const auto& [name, content] : files) {
    RETURN_IF_ERROR(write_file_atomically(staging_directory / name, content));
  }
  RETURN_IF_ERROR(rename_durably(staging_directory, directory,
                                 fs::exists(directory, error) ? RENAME_EXCHANGE : 0));
  fs::remove_all(staging_directory, error);
  return {};
}

Expected<void> certify_addresses(const fs::path& directory, AddressSet addresses) {
  ASSIGN_OR_RETURN(CredentialFiles files, read_files(directory));
  ASSIGN_OR_RETURN(AddressSet certified_addresses, read_certified_addresses(files));
  if (std::ranges::includes(certified_addresses, addresses)) return {};
  RETURN_IF_ERROR(check_newest_authorities_in_use(files));
  addresses.merge(certified_addresses);
  for (const CertificateRole& role : certificate_roles) {
    if (role.has_addresses) RETURN_IF_ERROR(issue_certificate(files, role, addresses));
  }
  return write_files(directory, files);
}

}  // namespace

Expected<void> create_credentials(const fs::path& directory,
                                  const std::vector<IpAddress>& server_addresses) {
  // etcd compares a peer's certificate with its source address, which on loopback is 127.0.0.1.
  AddressSet addresses{"127.0.0.1"};
  for (const IpAddress& address : server_addresses) addresses.insert(address.to_string());
  if (std::error_code error; fs::exists(directory, error)) {
    return certify_addresses(directory, std::move(addresses));
  }
  CredentialFiles files{{"api-token", generate_secret_line()},
                        {"master-key", generate_secret_line()}};
  add_authorities(files);
  RETURN_IF_ERROR(issue_certificates(files, addresses));
  return write_files(directory, files);
}

Expected<void> change_credentials(const fs::path& directory, CredentialChange change) {
  ASSIGN_OR_RETURN(CredentialFiles files, read_files(directory));
  ASSIGN_OR_RETURN(const AddressSet addresses, read_certified_addresses(files));
  switch (change) {
    case CredentialChange::add_authorities:
      add_authorities(files);
      break;
    case CredentialChange::renew_certificates:
      RETURN_IF_ERROR(renew_newest_authorities(files));
      RETURN_IF_ERROR(issue_certificates(files, addresses));
      break;
    case CredentialChange::remove_old_authorities:
      RETURN_IF_ERROR(remove_old_authorities(files));
      break;
    case CredentialChange::add_master_key:
    case CredentialChange::remove_old_master_keys:
      RETURN_IF_ERROR(change_master_keys(files, directory, change));
      break;
    case CredentialChange::renew_api_token:
      files["api-token"] = generate_secret_line();
      break;
  }
  return write_files(directory, files);
}

}  // namespace ipsecgw
