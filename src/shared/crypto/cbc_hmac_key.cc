#include "shared/crypto/cbc_hmac_key.h"

#include "shared/common/error.h"
#include "shared/crypto/job_manager.h"

namespace ipsecgw {
namespace {

using Block = CbcHmacKey::Block;

struct HashFunctions {
  IMB_HASH_ALG hmac;
  hash_one_block_t IMB_MGR::*hash_one_block;
};

const HashFunctions& get_cbc_functions(crypto::HashAlgorithm hash) {
  static constexpr auto functions = std::to_array<HashFunctions>({
      {IMB_AUTH_HMAC_SHA_1, &IMB_MGR::sha1_one_block},
      {IMB_AUTH_HMAC_SHA_256, &IMB_MGR::sha256_one_block},
      {IMB_AUTH_HMAC_SHA_384, &IMB_MGR::sha384_one_block},
      {IMB_AUTH_HMAC_SHA_512, &IMB_MGR::sha512_one_block},
  });
  return functions.at(static_cast<std::size_t>(hash));
}

// Writes the state of the hash after the first block of RFC 2104.
void hash_padded_key(crypto::HashAlgorithm hash, ByteSpan key, std::uint8_t pad,
                     MutableByteSpan state) {
  SecretBytes block(IMB_SHA_512_BLOCK_SIZE, pad);
  for (std::size_t index = 0; index < key.size(); ++index) block[index] ^= key[index];
  (crypto::get_job_manager()->*get_cbc_functions(hash).hash_one_block)(block.data(), state.data());
}

void expand_aes_key(ByteSpan key, auto& schedule) {
  const IMB_MGR* manager = crypto::get_job_manager();
  keyexp_t expand_key = nullptr;
  if (key.size() == IMB_KEY_128_BYTES) expand_key = manager->keyexp_128;
  if (key.size() == IMB_KEY_192_BYTES) expand_key = manager->keyexp_192;
  if (key.size() == IMB_KEY_256_BYTES) expand_key = manager->keyexp_256;
  IPSECGW_CHECK(expand_key != nullptr, "key.size()={}", key.size());
  expand_key(key.data(), schedule.encryption.data(), schedule.decryption.data());
}

IMB_JOB& start_cbc_job(IMB_MGR* manager, IMB_CIPHER_DIRECTION direction, const auto& schedule,
                       std::size_t key_size) {
  IMB_JOB& job = *IMB_GET_NEXT_JOB(manager) = {};
  job.cipher_mode = IMB_CIPHER_CBC;
  job.cipher_direction = direction;
  job.hash_alg = IMB_AUTH_NULL;
  job.chain_order = IMB_ORDER_CIPHER_HASH;
  job.enc_keys = schedule.encryption.data();
  job.dec_keys = schedule.decryption.data();
  job.key_len_in_bytes = key_size;
  job.iv_len_in_bytes = CbcHmacKey::block_size;
  return job;
}

void decrypt_cbc(const auto& schedule, std::size_t key_size, const Block& iv, ByteSpan ciphertext,
                 std::uint8_t* output) {
  IMB_MGR* manager = crypto::get_job_manager();
  IMB_JOB& job = start_cbc_job(manager, IMB_DIR_DECRYPT, schedule, key_size);
  job.iv = iv.data();
  job.src = ciphertext.data();
  job.dst = output;
  job.msg_len_to_cipher_in_bytes = ciphertext.size();
  crypto::submit_job(manager);
  crypto::flush_jobs(manager);
}

}  // namespace

CbcHmacKey::CbcHmacKey(ByteSpan cipher_key, crypto::HashAlgorithm hash, ByteSpan hmac_key)
    : cipher_key_size_(static_cast<std::uint8_t>(cipher_key.size())),
      icv_size_(static_cast<std::uint8_t>(crypto::get_icv_size(hash))),
      hash_(hash) {
  IPSECGW_CHECK(hmac_key.size() == crypto::get_digest_size(hash), "hmac_key.size()={}",
                hmac_key.size());
  expand_aes_key(cipher_key, secrets_.cipher);
  hash_padded_key(hash, hmac_key, 0x36, secrets_.inner_hash);
  hash_padded_key(hash, hmac_key, 0x5c, secrets_.outer_hash);
  // Under a key of their own, IVs are unrelated to every block of ciphertext.
  const SecretBytes iv_key = crypto::compute_hmac(crypto::HashAlgorithm::sha256, cipher_key,
                                                  {as_byte_span("ipsecgw CBC IV")});
  expand_aes_key(ByteSpan(iv_key).first(IMB_KEY_128_BYTES), secrets_.iv);
}

CbcHmacKey::~CbcHmacKey() {
  wipe_bytes({reinterpret_cast<std::uint8_t*>(&secrets_), sizeof(secrets_)});
}

void CbcHmacKey::run_jobs(std::span<const Job> jobs) {
  IMB_MGR* manager = crypto::get_job_manager();
  for (const auto& [key, plaintext, message, icv] : jobs) {
    IMB_JOB& job =
        start_cbc_job(manager, IMB_DIR_ENCRYPT, key->secrets_.cipher, key->cipher_key_size_);
    job.src = message.data();
    if (plaintext.empty()) {
      job.cipher_mode = IMB_CIPHER_NULL;
    } else {
      job.iv = plaintext.data() - block_size;
      job.dst = plaintext.data();
      job.cipher_start_src_offset_in_bytes = plaintext.data() - message.data();
      job.msg_len_to_cipher_in_bytes = plaintext.size();
    }
    job.hash_alg = get_cbc_functions(key->hash_).hmac;
    job.u.HMAC._hashed_auth_key_xor_ipad = key->secrets_.inner_hash.data();
    job.u.HMAC._hashed_auth_key_xor_opad = key->secrets_.outer_hash.data();
    job.msg_len_to_hash_in_bytes = message.size();
    job.auth_tag_output = icv;
    job.auth_tag_output_len_in_bytes = key->icv_size_;
    crypto::submit_job(manager);
  }
  crypto::flush_jobs(manager);
}

void CbcHmacKey::decrypt_blocks(Block iv, ByteSpan ciphertext, std::uint8_t* output) const {
  decrypt_cbc(secrets_.cipher, cipher_key_size_, iv, ciphertext, output);
}

Block CbcHmacKey::make_iv(const Block& counter) const {
  const Block zeros{};
  Block iv;
  IMB_AES128_CFB_ONE(crypto::get_job_manager(), iv.data(), zeros.data(), counter.data(),
                     secrets_.iv.encryption.data(), block_size);
  return iv;
}

Block CbcHmacKey::recover_counter(const Block& iv) const {
  Block counter;
  decrypt_cbc(secrets_.iv, IMB_KEY_128_BYTES, Block{}, iv, counter.data());
  return counter;
}

}  // namespace ipsecgw
