#include "control_plane/api/fields/post_quantum_fields.h"

#include "control_plane/ike/encoding/algorithms.h"

namespace ipsecgw {
namespace {

Expected<bool> parse_ml_kem_requirement(std::string_view text) {
  ASSIGN_OR_RETURN(const std::size_t choice, parse_choice(text, {"preferred", "required"}));
  if (choice == 0) return false;
  if (const auto support = crypto::check_ml_kem_support(); !support) {
    return make_error(ErrorCode::invalid_argument, "{}", support.error().message);
  }
  return true;
}

const proto::SessionRecord& get_session_summary(const proto::TunnelRecord& tunnel,
                                                const ControllerContext& context) {
  const proto::SessionRecord* session = context.state.sessions.find_record(tunnel.index());
  return session != nullptr ? *session : proto::SessionRecord::default_instance();
}

nlohmann::json get_key_exchange(const proto::TunnelRecord& tunnel,
                                const ControllerContext& context) {
  const proto::SessionRecord& session = get_session_summary(tunnel, context);
  if (session.ike_group() == 0) return nullptr;
  const std::string group = to_string(ike::DhGroup{session.ike_group()});
  return session.ike_kem() == 0 ? group : group + "-" + to_string(ike::Kem{session.ike_kem()});
}

}  // namespace

void add_post_quantum_field(FieldTable<proto::TunnelRecord>& fields) {
  fields.add_setting(
      {"post_quantum", FieldType::text, "Whether IKE needs ML-KEM: preferred or required",
       FieldFlag::none, "preferred|required", "preferred"},
      "requires_ml_kem", parse_ml_kem_requirement, &proto::TunnelRecord::set_requires_ml_kem,
      [](const proto::TunnelRecord& tunnel) {
        return tunnel.requires_ml_kem() ? "required" : "preferred";
      });
}

void add_key_exchange_status_fields(FieldTable<proto::TunnelRecord>& fields) {
  fields.add_status({"key_exchange", FieldType::text, "That of the IKE SA, such as x25519-mlkem768",
                     FieldFlag::nullable},
                    get_key_exchange);
  fields.add_status(
      {"is_ppk_used", FieldType::boolean, "Whether the IKE SA's keys depend on a ppk"},
      [](const proto::TunnelRecord& tunnel, const ControllerContext& context) {
        return get_session_summary(tunnel, context).is_ppk_used();
      });
}

}  // namespace ipsecgw
