#pragma once

#include <openssl/evp.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/temporary_directory.h"
#include "library/library_store.h"

namespace codedlm::library {

// For tests: a cooperative's key and its copy of the library.
struct LibraryFixture {
  // Signs a revision with the pages of each document, by name.
  void SignDocuments(const std::map<std::string, std::vector<std::string>>& pages_by_name) {
    std::vector<proto::LibraryManifest::Document> documents;
    std::vector<std::string> parts;
    documents.reserve(pages_by_name.size());
    for (const auto& [name, pages] : pages_by_name)
      documents.push_back(EncodeDocument(name, pages, parts));
    CODEDLM_CHECK(store.SignRevision(*key, documents, parts, 0).IsOk());
  }

  std::shared_ptr<EVP_PKEY> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free};
  TemporaryDirectory directory;
  LibraryStore store{directory.GetPath(), key};
};

}  // namespace codedlm::library
