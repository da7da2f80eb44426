//! Mutual authentication of a peer connection.
//!
//! Both sides send a random nonce and prove, with a keyed hash over both nonces, that they can read the cluster's
//! secret in the store. The traffic that follows is not encrypted.

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::catalog::{NodeDescriptor, NodeId};

/// Changes with every incompatible change of [`crate::message`].
const PROTOCOL_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
pub(super) struct Greeting {
    pub from: NodeDescriptor,
    /// A connection to an earlier process on the same address is refused.
    pub to: NodeId,
    pub lane: usize,
}

type Nonce = [u8; 16];

fn compute_proof(
    secret: &[u8; 32],
    role: &str,
    nonces: [Nonce; 2],
    greeting: &[u8],
) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(secret);
    hasher
        .update(role.as_bytes())
        .update(nonces.as_flattened())
        .update(greeting)
        .finalize()
}

fn create_refusal(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason.into())
}

async fn write_value(stream: &mut TcpStream, value: &impl Serialize) -> io::Result<()> {
    let encoded = postcard::to_stdvec(value).map_err(io::Error::other)?;
    let length = u16::try_from(encoded.len()).map_err(io::Error::other)?;
    stream
        .write_all(&[&length.to_le_bytes(), &encoded[..]].concat())
        .await
}

async fn read_value<T: DeserializeOwned>(stream: &mut TcpStream) -> io::Result<T> {
    let mut encoded = vec![0; usize::from(stream.read_u16_le().await?)];
    stream.read_exact(&mut encoded).await?;
    postcard::from_bytes(&encoded).map_err(io::Error::other)
}

async fn exchange_nonces(stream: &mut TcpStream) -> io::Result<(Nonce, Nonce)> {
    let own_nonce: Nonce = rand::random();
    write_value(stream, &(PROTOCOL_VERSION, own_nonce)).await?;
    let (version, peer_nonce): (u32, Nonce) = read_value(stream).await?;
    if version != PROTOCOL_VERSION {
        return Err(create_refusal(format!(
            "the peer speaks protocol version {version}, not {PROTOCOL_VERSION}"
        )));
    }
    Ok((own_nonce, peer_nonce))
}

fn verify_proof(expected: blake3::Hash, proof: [u8; 32]) -> io::Result<()> {
    // The comparison of `blake3::Hash` takes constant time.
    if expected == proof {
        Ok(())
    } else {
        Err(create_refusal(
            "the peer does not have this cluster's secret",
        ))
    }
}

pub(super) async fn authenticate_outgoing(
    stream: &mut TcpStream,
    secret: &[u8; 32],
    greeting: &Greeting,
) -> io::Result<()> {
    let nonces = exchange_nonces(stream).await?.into();
    let greeting = postcard::to_stdvec(greeting).map_err(io::Error::other)?;
    write_value(
        stream,
        &(
            &greeting,
            compute_proof(secret, "connect", nonces, &greeting).as_bytes(),
        ),
    )
    .await?;
    verify_proof(
        compute_proof(secret, "accept", nonces, &greeting),
        read_value(stream).await?,
    )
}

pub(super) async fn authenticate_incoming(
    stream: &mut TcpStream,
    secret: &[u8; 32],
    own_id: NodeId,
) -> io::Result<Greeting> {
    let (own_nonce, peer_nonce) = exchange_nonces(stream).await?;
    let nonces = [peer_nonce, own_nonce];
    let (encoded, proof): (Vec<u8>, _) = read_value(stream).await?;
    verify_proof(compute_proof(secret, "connect", nonces, &encoded), proof)?;
    let greeting: Greeting = postcard::from_bytes(&encoded).map_err(io::Error::other)?;
    if greeting.to != own_id {
        return Err(io::Error::new(
            io::ErrorKind::NotFound,
            "the connection is meant for an earlier process",
        ));
    }
    write_value(
        stream,
        compute_proof(secret, "accept", nonces, &encoded).as_bytes(),
    )
    .await?;
    Ok(greeting)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    async fn run_handshake(client_secret: [u8; 32], to: NodeId) -> (bool, bool) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let greeting = Greeting {
            from: NodeDescriptor {
                id: NodeId(1),
                name: "a".into(),
                address: String::new(),
            },
            to,
            lane: 0,
        };
        let accept = async {
            authenticate_incoming(&mut listener.accept().await.unwrap().0, &[7; 32], NodeId(2))
                .await
        };
        let (outgoing, incoming) = tokio::join!(
            authenticate_outgoing(&mut client, &client_secret, &greeting),
            accept
        );
        (outgoing.is_ok(), incoming.is_ok())
    }

    #[tokio::test]
    async fn handshake_needs_the_secret_and_the_right_process() {
        assert_eq!(run_handshake([7; 32], NodeId(2)).await, (true, true));
        assert_eq!(run_handshake([8; 32], NodeId(2)).await, (false, false));
        assert_eq!(run_handshake([7; 32], NodeId(3)).await, (false, false));
    }
}
