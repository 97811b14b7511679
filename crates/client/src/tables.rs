//! Fetches the tables at a cut.

use hopcheck_api::{TablesRequest, TablesResponse};

use crate::error::Failure;
use crate::gateways::GatewayConnection;
use crate::queries::PATIENCE;
use crate::{Client, Error};

impl Client {
    /// Hands over the responses in order. One with a `position` is the first: after a failure the
    /// tables start again, at the same position. They include what edits have removed.
    pub async fn tables(
        &self,
        mut request: TablesRequest,
        mut take: impl FnMut(TablesResponse) -> std::io::Result<()>,
    ) -> Result<(), Error> {
        request.with_removed = true;
        let attempt = async |mut route: GatewayConnection| {
            let mut responses = route.stub.tables(request.clone()).await?.into_inner();
            loop {
                let mut response = TablesResponse { continues: true, ..Default::default() };
                while response.continues {
                    response.join(responses.message().await?.ok_or_else(Failure::ended_early)?);
                }
                request.position = response.position.or(request.position);
                let is_last = response.complete;
                take(response).map_err(Error::from)?;
                if is_last {
                    return Ok(());
                }
            }
        };
        self.gateways.persist(Some(PATIENCE), attempt).await
    }
}
