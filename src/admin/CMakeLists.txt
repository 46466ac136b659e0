codedlm_add_module(admin
  DEPENDS codedlm_boards codedlm_client codedlm_cooperative codedlm_http codedlm_library
          codedlm_model codedlm_state
          codedlm_station codedlm_store)
