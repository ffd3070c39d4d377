#include "control_plane/catalog/field_update.h"

#include <google/protobuf/util/field_mask_util.h>

namespace ipsecgw {

using google::protobuf::util::FieldMaskUtil;

Expected<void> check_record_paths(const google::protobuf::Message& record,
                                  const RecordPaths& paths) {
  for (const std::string& path : paths) {
    if (FieldMaskUtil::GetFieldDescriptors(record.GetDescriptor(), path, nullptr)) continue;
    return make_error(ErrorCode::failed_precondition,
                      "the scheduler runs a release that lacks the field {}", path);
  }
  return {};
}

void replace_record_fields(google::protobuf::Message& record,
                           const google::protobuf::Message& values, const RecordPaths& paths) {
  google::protobuf::FieldMask mask;
  *mask.mutable_paths() = paths;
  FieldMaskUtil::MergeOptions options;
  options.set_replace_message_fields(true);
  options.set_replace_repeated_fields(true);
  FieldMaskUtil::MergeMessageTo(values, mask, options, &record);
}

}  // namespace ipsecgw
