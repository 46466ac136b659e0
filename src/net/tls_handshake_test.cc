// TlsHandshake and the record layer, with each other and with OpenSSL's own records.

#include "net/tls_handshake.h"

#include <gmock/gmock.h>

#include "testing/tls/test_network.h"

namespace codedlm::net {
namespace {

constexpr const char* kAesSuite = "TLS_AES_128_GCM_SHA256";
constexpr const char* kChaChaSuite = "TLS_CHACHA20_POLY1305_SHA256";

Bytes WriteRecord(RecordWriter& writer, ByteView content) {
  Bytes output;
  writer.AppendRecord(output, content.size(), [&](std::span<uint8_t> destination) {
    std::ranges::copy(content, destination.data());
  });
  return output;
}

// Returns the application data of all `records`, or the error's message.
std::string ReadRecords(RecordReader& reader, Bytes records) {
  std::string text;
  for (std::span<uint8_t> input = records; !input.empty();) {
    const Result<std::optional<ByteView>> content = reader.ConsumeRecord(input);
    if (!content.IsOk()) return content.GetStatus().GetMessage();
    if (!content->has_value()) return "incomplete";
    text += ViewText(**content);
  }
  return text;
}

// The parameter is the cipher suite. `client` is plain OpenSSL, which offers no ALPN protocol.
class TlsHandshakeTest : public ::testing::TestWithParam<const char*> {
 protected:
  TlsHandshakeTest() {
    SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(client.get());
  }

  TlsContext CreateContext(NodeRole role) {
    const TlsCredentials credentials = network.IssueCredentials(role, {4, 2});
    TlsContext context = *CreateMutualTlsContext(credentials, role == NodeRole::kDevice
                                                                  ? credentials.coordinator_ca_file
                                                                  : credentials.device_ca_file);
    SSL_CTX_set_ciphersuites(context.get(), GetParam());
    return context;
  }

  Bytes TakeClientOutput() {
    BIO* output = SSL_get_wbio(client.get());
    Bytes bytes(BIO_ctrl_pending(output));
    BIO_read(output, bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  void SendToClient(ByteView bytes) {
    BIO_write(SSL_get_rbio(client.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

  Status RunHandshake() {
    for (int flight = 0; flight < 2; ++flight) {
      SSL_do_handshake(client.get());
      Bytes bytes = TakeClientOutput();
      std::span<uint8_t> input = bytes;
      Bytes output;
      CODEDLM_ASSIGN_OR_RETURN(const bool is_done, server.ProcessInput(input, output));
      EXPECT_EQ(is_done, flight == 1);
      SendToClient(output);
    }
    return {};
  }

  Bytes WriteClientText(std::string_view text, bool updates_key = false) {
    if (updates_key) SSL_key_update(client.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_write(client.get(), text.data(), static_cast<int>(text.size()));
    return TakeClientOutput();
  }

  // Runs the first three flights, and returns the last, which the server has not yet seen.
  Bytes CompleteClientHandshake(TlsHandshake& handshake) {
    Bytes client_output;
    Bytes server_output;
    std::span<uint8_t> input;
    EXPECT_FALSE(*handshake.ProcessInput(input, client_output));
    EXPECT_FALSE(*server.ProcessInput(input = client_output, server_output));
    client_output.clear();
    EXPECT_TRUE(*handshake.ProcessInput(input = server_output, client_output));
    return client_output;
  }

  testing::TestNetwork network;
  TlsContext client_context = CreateContext(NodeRole::kDevice);
  TlsContext server_context = CreateContext(NodeRole::kCoordinator);
  OpenSslPointer<SSL> client{SSL_new(client_context.get())};
  TlsHandshake server{*server_context, TlsSide::kServer};
};
INSTANTIATE_TEST_SUITE_P(Suites, TlsHandshakeTest, ::testing::Values(kAesSuite, kChaChaSuite));

TEST_P(TlsHandshakeTest, AuthenticatesThePeerWithAClockAt1970) {
  X509_VERIFY_PARAM_set_time(SSL_get0_param(client.get()), 1);
  ASSERT_TRUE(RunHandshake().IsOk());
  EXPECT_EQ(ReadPeerIdentity(server.GetPeerCertificate(), NodeRole::kDevice)->generation, 2);
  EXPECT_FALSE(ReadPeerIdentity(server.GetPeerCertificate(), NodeRole::kCoordinator));
}

TEST_P(TlsHandshakeTest, RefusesAClientWithoutACertificate) {
  SSL_certs_clear(client.get());
  EXPECT_THAT(RunHandshake().GetMessage(), ::testing::HasSubstr("did not return a certificate"));
}

TEST_P(TlsHandshakeTest, RefusesTls12) {
  SSL_set_min_proto_version(client.get(), TLS1_2_VERSION);
  SSL_set_max_proto_version(client.get(), TLS1_2_VERSION);
  EXPECT_THAT(RunHandshake().GetMessage(), ::testing::HasSubstr("unsupported protocol"));
}

TEST_P(TlsHandshakeTest, ReadsOpenSslRecordsOfEverySizeWithPadding) {
  ASSERT_TRUE(RunHandshake().IsOk());
  RecordReader reader(server.GetKeys(TlsSide::kClient));
  for (size_t size = 1; size < 50'000; size += 1 + size / 50) {
    SSL_set_block_padding(client.get(), size % 3 == 0 ? 512 : 0);
    const std::string text(ViewText(*testing::MakeRandomPayload(size, size)));
    ASSERT_TRUE(ReadRecords(reader, WriteClientText(text)) == text) << size;
  }
}

TEST_P(TlsHandshakeTest, OpenSslReadsRecordsAcrossKeyUpdates) {
  ASSERT_TRUE(RunHandshake().IsOk());
  RecordKeys keys = server.GetKeys(TlsSide::kServer);
  keys.records_per_key = 300;
  RecordWriter writer(keys);
  size_t key_update_count = 0;
  for (size_t size = kMaxRecordContentBytes; size > 24; size -= 23) {
    const SharedBytes content = testing::MakeRandomPayload(size, size);
    const Bytes records = WriteRecord(writer, *content);
    key_update_count += records.size() > size + kRecordHeaderBytes + 1 + kAeadTagBytes;
    SendToClient(records);
    Bytes received(size);
    ASSERT_EQ(SSL_read(client.get(), received.data(), static_cast<int>(size)), size);
    ASSERT_TRUE(received == *content) << size;
  }
  EXPECT_EQ(key_update_count, 2);
}

TEST_P(TlsHandshakeTest, AcceptsOneKeyUpdateAndRefusesAFlood) {
  ASSERT_TRUE(RunHandshake().IsOk());
  RecordReader reader(server.GetKeys(TlsSide::kClient));
  EXPECT_EQ(ReadRecords(reader, WriteClientText("x")), "x");
  EXPECT_EQ(ReadRecords(reader, WriteClientText("y", /*updates_key=*/true)), "y");
  EXPECT_THAT(ReadRecords(reader, WriteClientText("z", /*updates_key=*/true)),
              ::testing::HasSubstr("too many key updates"));
}

TEST_P(TlsHandshakeTest, AgreesOnOcbWithAesAndLeavesTheRecordsAfterTheHandshake) {
  TlsHandshake own_client(*client_context, TlsSide::kClient);
  Bytes flight = CompleteClientHandshake(own_client);
  RecordWriter writer(own_client.GetKeys(TlsSide::kClient));
  for (const std::string_view text : {"first ", "second"}) {
    AppendBytes(flight, WriteRecord(writer, ViewBytes(text)));
  }
  std::span<uint8_t> input = flight;
  Bytes output;
  ASSERT_TRUE(*server.ProcessInput(input, output));
  const RecordKeys keys = server.GetKeys(TlsSide::kClient);
  RecordReader reader(keys);
  EXPECT_EQ(ReadRecords(reader, CopyBytes(input)), "first second");
  EXPECT_EQ(keys.ocb_secret.has_value(), GetParam() == kAesSuite);
  EXPECT_NE(server.GetKeys(TlsSide::kServer).ocb_secret.value_or(keys.secret),
            keys.ocb_secret.value_or(TrafficSecret()));
}

TEST_P(TlsHandshakeTest, ARefusedClientReadsTheReason) {
  SSL_CTX_set_cert_store(server_context.get(), X509_STORE_new());
  TlsHandshake own_client(*client_context, TlsSide::kClient);
  Bytes flight = CompleteClientHandshake(own_client);
  std::span<uint8_t> input = flight;
  Bytes alert;
  ASSERT_FALSE(server.ProcessInput(input, alert).IsOk());
  RecordReader reader(own_client.GetKeys(TlsSide::kServer));
  EXPECT_EQ(ReadRecords(reader, alert), "TLS error: the peer ended the session (unknown CA)");
}

std::vector<RecordKeys> ListTestKeys() {
  return {{AeadAlgorithm::kAes128Gcm, {1}, std::nullopt, 4},
          {AeadAlgorithm::kAes128Gcm, {1}, TrafficSecret{2}, 4},
          {AeadAlgorithm::kChaCha20Poly1305, {1}, std::nullopt, 4}};
}

TEST(TlsRecordsTest, RefusesAlteredRepeatedAndReorderedRecords) {
  for (const RecordKeys& keys : ListTestKeys()) {
    RecordWriter writer(keys);
    std::vector<Bytes> records;
    for (const std::string_view text : {"a", "a text of more than one block", "c"}) {
      records.push_back(WriteRecord(writer, ViewBytes(text)));
    }
    const auto read_second = [&](const Bytes& second) {
      RecordReader reader(keys);
      EXPECT_EQ(ReadRecords(reader, records[0]), "a");
      return ReadRecords(reader, second);
    };
    const auto is_refused = ::testing::AnyOf(::testing::StartsWith("TLS error"), "incomplete");
    EXPECT_EQ(read_second(records[1]), "a text of more than one block");
    EXPECT_THAT(read_second(records[0]), is_refused);
    EXPECT_THAT(read_second(records[2]), is_refused);
    for (size_t bit = 0; bit < 8 * records[1].size(); ++bit) {
      Bytes altered = records[1];
      altered[bit / 8] ^= 1 << bit % 8;
      EXPECT_THAT(read_second(altered), is_refused) << bit;
    }
  }
}

TEST(TlsRecordsTest, AcceptsTheScheduledKeyUpdates) {
  for (const RecordKeys& keys : ListTestKeys()) {
    RecordWriter writer(keys);
    RecordReader reader(keys);
    for (size_t size = 0; size < 300; ++size) {
      const std::string text(size, '\0');
      ASSERT_EQ(ReadRecords(reader, WriteRecord(writer, ViewBytes(text))), text);
    }
  }
}

// OpenSSL's AES-OCB is an independent implementation. The other two are compared in its records.
TEST(AeadCipherTest, OcbEqualsOpenSsl) {
  const std::array<uint8_t, 16> key = {1, 2, 3};
  const std::array<uint8_t, kRecordHeaderBytes> associated_data = {4, 5};
  AeadCipher cipher(AeadAlgorithm::kAes128Ocb, key);
  for (size_t size = 1; size < 20'000; size += 1 + size / 50) {
    const AeadNonce nonce = {6, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, static_cast<uint8_t>(size)};
    Bytes message = *testing::MakeRandomPayload(size + kAeadTagBytes, size);
    Bytes expected(message.size());
    const OpenSslPointer<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new());
    int written_bytes = 0;
    EVP_EncryptInit(context.get(), EVP_aes_128_ocb(), key.data(), nonce.data());
    EVP_EncryptUpdate(context.get(), nullptr, &written_bytes, associated_data.data(),
                      associated_data.size());
    EVP_EncryptUpdate(context.get(), expected.data(), &written_bytes, message.data(),
                      static_cast<int>(size));
    EVP_EncryptFinal(context.get(), &expected[written_bytes], &written_bytes);
    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kAeadTagBytes, &expected[size]);
    cipher.SealMessage(nonce, associated_data, message);
    ASSERT_TRUE(message == expected) << size;
  }
}

}  // namespace
}  // namespace codedlm::net
