#include "shared/crypto/chacha_poly_key.h"

#include <algorithm>

#include "shared/common/error.h"
#include "shared/crypto/hash.h"
#include "shared/crypto/job_manager.h"

namespace ipsecgw {
namespace {

using Tag = std::array<std::uint8_t, AesGcmKey::tag_size>;

Tag run_job(IMB_CIPHER_DIRECTION direction, ByteSpan key, ByteSpan nonce, ByteSpan associated_data,
            ByteSpan input, std::uint8_t* output) {
  Tag tag;
  IMB_MGR* manager = crypto::get_job_manager();
  IMB_JOB& job = *IMB_GET_NEXT_JOB(manager) = {};
  job.cipher_mode = IMB_CIPHER_CHACHA20_POLY1305;
  job.hash_alg = IMB_AUTH_CHACHA20_POLY1305;
  job.cipher_direction = direction;
  job.chain_order = direction == IMB_DIR_ENCRYPT ? IMB_ORDER_CIPHER_HASH : IMB_ORDER_HASH_CIPHER;
  job.enc_keys = job.dec_keys = key.data();
  job.key_len_in_bytes = key.size();
  job.iv = nonce.data();
  job.iv_len_in_bytes = nonce.size();
  job.u.CHACHA20_POLY1305.aad = associated_data.data();
  job.u.CHACHA20_POLY1305.aad_len_in_bytes = associated_data.size();
  job.src = input.data();
  job.dst = output;
  job.msg_len_to_cipher_in_bytes = job.msg_len_to_hash_in_bytes = input.size();
  job.auth_tag_output = tag.data();
  job.auth_tag_output_len_in_bytes = tag.size();
  crypto::submit_job(manager);
  crypto::flush_jobs(manager);
  return tag;
}

}  // namespace

ChaChaPolyKey::ChaChaPolyKey(ByteSpan key) {
  IPSECGW_CHECK(key.size() == key_size, "key.size()={}", key.size());
  std::ranges::copy(key, key_.begin());
}

ChaChaPolyKey::~ChaChaPolyKey() { wipe_bytes(key_); }

void ChaChaPolyKey::encrypt_message(const AesGcmKey::Nonce& nonce, ByteSpan associated_data,
                                    ByteSpan plaintext, std::uint8_t* output) const {
  const Tag tag = run_job(IMB_DIR_ENCRYPT, key_, nonce, associated_data, plaintext, output);
  std::ranges::copy(tag, output + plaintext.size());
}

bool ChaChaPolyKey::decrypt_message(const AesGcmKey::Nonce& nonce, ByteSpan associated_data,
                                    ByteSpan message, std::uint8_t* output) const {
  if (message.size() < sizeof(Tag)) return false;
  const Tag expected_tag = run_job(IMB_DIR_DECRYPT, key_, nonce, associated_data,
                                   message.first(message.size() - sizeof(Tag)), output);
  return crypto::are_equal_in_constant_time(expected_tag, message.last(sizeof(Tag)));
}

}  // namespace ipsecgw
