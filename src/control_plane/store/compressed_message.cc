#include "control_plane/store/compressed_message.h"

#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "shared/common/error.h"

namespace ipsecgw {

namespace io = google::protobuf::io;

std::string compress_message(const google::protobuf::MessageLite& message) {
  std::string bytes;
  io::StringOutputStream output(&bytes);
  io::GzipOutputStream::Options options;
  options.format = io::GzipOutputStream::ZLIB;
  io::GzipOutputStream compressor(&output, options);
  IPSECGW_CHECK(message.SerializeToZeroCopyStream(&compressor) && compressor.Close(),
                "cannot compress a {}", message.GetTypeName());
  return bytes;
}

bool decompress_message(const std::string& bytes, google::protobuf::MessageLite& message) {
  io::ArrayInputStream input(bytes.data(), static_cast<int>(bytes.size()));
  io::GzipInputStream decompressor(&input, io::GzipInputStream::ZLIB);
  return message.ParseFromZeroCopyStream(&decompressor) && decompressor.ZlibErrorCode() >= 0;
}

}  // namespace ipsecgw
