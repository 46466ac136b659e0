#include "net/tls_session.h"

#include <gmock/gmock.h>

#include "testing/tls/test_network.h"

namespace codedlm::net {
namespace {

// A server TlsSession, and a plain OpenSSL client that can send what TlsSession never does.
class TlsSessionTest : public ::testing::Test {
 protected:
  TlsSessionTest() {
    SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(client.get());
  }

  TlsContext CreateContext(NodeRole role) {
    const TlsCredentials credentials = network.IssueCredentials(role, {4, 2});
    return *CreateMutualTlsContext(credentials, role == NodeRole::kDevice
                                                    ? credentials.coordinator_ca_file
                                                    : credentials.device_ca_file);
  }

  void TransferClientOutput() {
    BIO* output = SSL_get_wbio(client.get());
    ciphertext.resize(BIO_ctrl_pending(output));
    BIO_read(output, ciphertext.data(), static_cast<int>(ciphertext.size()));
    server.SetInput(ciphertext);
  }

  Status RunHandshake() {
    for (int flight = 0; flight < 2; ++flight) {
      SSL_do_handshake(client.get());
      TransferClientOutput();
      CODEDLM_ASSIGN_OR_RETURN(const bool is_done, server.ContinueHandshake());
      EXPECT_EQ(is_done, flight == 1);
      const ByteView output = server.GetOutput();
      BIO_write(SSL_get_rbio(client.get()), output.data(), static_cast<int>(output.size()));
      server.ConsumeOutput(output.size());
    }
    return {};
  }

  Result<size_t> SendByte(bool updates_key) {
    if (updates_key) SSL_key_update(client.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_write(client.get(), "x", 1);
    TransferClientOutput();
    return server.DecryptBytes(plaintext);
  }

  testing::TestNetwork network;
  TlsContext client_context = CreateContext(NodeRole::kDevice);
  TlsContext server_context = CreateContext(NodeRole::kCoordinator);
  OpenSslPointer<SSL> client{SSL_new(client_context.get())};
  TlsSession server{*server_context, TlsSide::kServer};
  Bytes ciphertext;
  std::array<uint8_t, 16> plaintext{};
};

TEST_F(TlsSessionTest, AuthenticatesThePeerWithAClockAt1970) {
  X509_VERIFY_PARAM_set_time(SSL_get0_param(client.get()), 1);
  ASSERT_TRUE(RunHandshake().IsOk());
  EXPECT_EQ(ReadPeerIdentity(server.GetPeerCertificate(), NodeRole::kDevice)->generation, 2);
  EXPECT_FALSE(ReadPeerIdentity(server.GetPeerCertificate(), NodeRole::kCoordinator));
}

TEST_F(TlsSessionTest, RefusesAClientWithoutACertificate) {
  SSL_certs_clear(client.get());
  EXPECT_THAT(RunHandshake().GetMessage(), ::testing::HasSubstr("did not return a certificate"));
}

TEST_F(TlsSessionTest, RefusesTls12) {
  SSL_set_min_proto_version(client.get(), TLS1_2_VERSION);
  SSL_set_max_proto_version(client.get(), TLS1_2_VERSION);
  EXPECT_THAT(RunHandshake().GetMessage(), ::testing::HasSubstr("unsupported protocol"));
}

TEST_F(TlsSessionTest, RefusesAnAlteredRecord) {
  ASSERT_TRUE(RunHandshake().IsOk());
  SSL_write(client.get(), "x", 1);
  TransferClientOutput();
  ciphertext.back() ^= 1;
  EXPECT_FALSE(server.DecryptBytes(plaintext).IsOk());
}

TEST_F(TlsSessionTest, AcceptsOneKeyUpdateAndRefusesAFlood) {
  ASSERT_TRUE(RunHandshake().IsOk());
  server.TakeShortRecordCount();
  EXPECT_EQ(*SendByte(/*updates_key=*/false), 1);
  EXPECT_EQ(server.TakeShortRecordCount(), 1);
  EXPECT_EQ(*SendByte(/*updates_key=*/true), 1);
  EXPECT_THAT(SendByte(/*updates_key=*/true).GetStatus().GetMessage(),
              ::testing::HasSubstr("too many key updates"));
}

}  // namespace
}  // namespace codedlm::net
