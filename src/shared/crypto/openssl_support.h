// Ownership of OpenSSL objects, and the check for OpenSSL calls that no input can make fail.
#pragma once

#include <memory>
#include <string_view>

namespace ipsecgw::crypto {

template <auto free_object>
struct OpenSslDeleter {
  template <typename T>
  void operator()(T* object) const {
    free_object(object);
  }
};

template <typename T, auto free_object>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<free_object>>;

// Aborts with function_name and OpenSSL's latest error unless has_succeeded.
void check_openssl_call(bool has_succeeded, std::string_view function_name);

// For the OpenSSL functions that return 1 on success.
inline void check_openssl_status(int status, std::string_view function_name) {
  check_openssl_call(status == 1, function_name);
}

// For the OpenSSL functions that return null on failure. Returns object.
template <typename T>
[[nodiscard]] T* check_openssl_object(T* object, std::string_view function_name) {
  check_openssl_call(object != nullptr, function_name);
  return object;
}

}  // namespace ipsecgw::crypto
