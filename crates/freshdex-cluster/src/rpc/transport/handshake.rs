//! Opens a peer connection: mutual TLS, and the exchange of identities and protocol versions.
//!
//! Every node derives the same key and certificate from the cluster's secret, and trusts no other. A peer thereby
//! proves that it can read the store, and nothing has to be configured.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio_rustls::rustls::pki_types::{PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::READ_BUFFER_BYTES;
use crate::catalog::{NodeDescriptor, NodeId};

/// The name in the certificate. It is never resolved.
const SERVER_NAME: &str = "peer.freshdex.invalid";

/// The PKCS #8 encoding of an Ed25519 key, up to its 32-byte seed (RFC 8410).
const ED25519_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Without the buffer, rustls would read the socket 4 KiB at a time.
pub(super) type PeerStream = TlsStream<BufReader<TcpStream>>;

#[derive(Serialize, Deserialize)]
struct Greeting {
    from: NodeDescriptor,
    /// A connection to an earlier process on the same address is refused.
    to: NodeId,
    link_index: u8,
}

pub(super) struct Authenticator {
    member: NodeDescriptor,
    /// Two nodes connect if their ranges of cluster versions overlap.
    versions: RangeInclusive<u32>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

fn create_tls_configs(
    secret: &[u8; 32],
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let seed = blake3::derive_key("freshdex peer TLS key 1", secret);
    let key = PrivateKeyDer::Pkcs8([ED25519_KEY_PREFIX, &seed].concat().into());
    let parameters = rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?;
    let certificate = parameters
        .self_signed(&rcgen::KeyPair::try_from(&key)?)?
        .der()
        .clone();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone())?;
    let roots = Arc::new(roots);
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(vec![certificate], key)?;
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

fn create_refusal(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason)
}

fn explain_tls_error(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::InvalidData => create_refusal(format!(
            "the peer does not have this cluster's secret: {error}"
        )),
        _ => error,
    }
}

async fn write_value(stream: &mut PeerStream, value: &impl Serialize) -> io::Result<()> {
    let encoded = postcard::to_stdvec(value).map_err(io::Error::other)?;
    let length = u16::try_from(encoded.len()).map_err(io::Error::other)?;
    stream
        .write_all(&[&length.to_le_bytes(), &encoded[..]].concat())
        .await?;
    stream.flush().await
}

async fn read_value<T: DeserializeOwned>(stream: &mut PeerStream) -> io::Result<T> {
    let mut encoded = vec![0; usize::from(stream.read_u16_le().await?)];
    stream.read_exact(&mut encoded).await?;
    postcard::from_bytes(&encoded).map_err(io::Error::other)
}

impl Authenticator {
    pub(super) fn new(
        member: NodeDescriptor,
        secret: &[u8; 32],
        versions: RangeInclusive<u32>,
    ) -> Self {
        let (client, server) =
            create_tls_configs(secret).expect("every seed is a valid Ed25519 key");
        Self {
            member,
            versions,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        }
    }

    async fn check_peer_versions(&self, stream: &mut PeerStream) -> io::Result<()> {
        let peer_versions: RangeInclusive<u32> = read_value(stream).await?;
        if peer_versions.start() > self.versions.end()
            || peer_versions.end() < self.versions.start()
        {
            return Err(create_refusal(format!(
                "the peer supports cluster versions {peer_versions:?}, and this node {:?}",
                self.versions
            )));
        }
        Ok(())
    }

    /// `link_index` precedes the TLS handshake, so that the peer can first move the socket to the link's threads.
    pub(super) async fn authenticate_outgoing(
        &self,
        mut socket: TcpStream,
        to: NodeId,
        link_index: u8,
    ) -> io::Result<PeerStream> {
        socket.write_u8(link_index).await?;
        let server_name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
        let handshake = self.connector.connect(
            server_name,
            BufReader::with_capacity(READ_BUFFER_BYTES, socket),
        );
        let mut stream = handshake.await.map_err(explain_tls_error)?.into();
        write_value(&mut stream, &self.versions).await?;
        write_value(
            &mut stream,
            &Greeting {
                from: self.member.clone(),
                to,
                link_index,
            },
        )
        .await?;
        self.check_peer_versions(&mut stream).await?;
        read_value::<()>(&mut stream).await?;
        Ok(stream)
    }

    /// `link_index` is the connection's first byte, which the caller has read.
    pub(super) async fn authenticate_incoming(
        &self,
        socket: TcpStream,
        link_index: u8,
    ) -> io::Result<(NodeDescriptor, PeerStream)> {
        let handshake = self
            .acceptor
            .accept(BufReader::with_capacity(READ_BUFFER_BYTES, socket));
        let mut stream = handshake.await.map_err(explain_tls_error)?.into();
        write_value(&mut stream, &self.versions).await?;
        self.check_peer_versions(&mut stream).await?;
        let greeting: Greeting = read_value(&mut stream).await?;
        if greeting.to != self.member.id || greeting.link_index != link_index {
            return Err(io::Error::new(
                io::ErrorKind::NotFound,
                "the connection is meant for another process or link",
            ));
        }
        write_value(&mut stream, &()).await?;
        Ok((greeting.from, stream))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::TcpListener;

    use super::*;
    use crate::rpc::transport::split_stream;

    const PROTOCOL_VERSIONS: RangeInclusive<u32> = 2..=2;
    const SERVER_ID: NodeId = NodeId(2);

    fn create_authenticator(id: NodeId, secret_byte: u8) -> Authenticator {
        let member = NodeDescriptor {
            id,
            name: "a".into(),
            address: String::new(),
            zone: None,
        };
        Authenticator::new(member, &[secret_byte; 32], PROTOCOL_VERSIONS)
    }

    /// Returns the client's and the server's result.
    async fn run_handshake(client: Authenticator, to: NodeId) -> [io::Result<PeerStream>; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let accept = async {
            let mut socket = listener.accept().await?.0;
            let link_index = socket.read_u8().await?;
            let server = create_authenticator(SERVER_ID, 7);
            Ok(server.authenticate_incoming(socket, link_index).await?.1)
        };
        tokio::join!(client.authenticate_outgoing(socket, to, 3), accept).into()
    }

    #[tokio::test]
    async fn handshake_needs_the_secret_the_right_process_and_a_common_version() {
        let newest = *PROTOCOL_VERSIONS.end();
        for (secret_byte, to, versions, is_accepted) in [
            (7, SERVER_ID, PROTOCOL_VERSIONS, true),
            (7, SERVER_ID, newest..=newest + 1, true),
            (7, SERVER_ID, newest + 1..=newest + 2, false),
            (8, SERVER_ID, PROTOCOL_VERSIONS, false),
            (7, NodeId(3), PROTOCOL_VERSIONS, false),
        ] {
            let client = Authenticator {
                versions,
                ..create_authenticator(NodeId(1), secret_byte)
            };
            let results = run_handshake(client, to).await;
            assert_eq!(results.map(|result| result.is_ok()), [is_accepted; 2]);
        }
    }

    #[tokio::test]
    async fn end_of_one_reader_fails_the_writers_of_both_nodes() -> io::Result<()> {
        let [client, server] = run_handshake(create_authenticator(NodeId(1), 7), SERVER_ID).await;
        let (mut client_reader, client_writer) = split_stream(client?)?;
        let (server_reader, server_writer) = split_stream(server?)?;
        drop(server_reader);
        let read = tokio::time::timeout(Duration::from_secs(60), client_reader.stream.read_u8());
        assert!(read.await?.is_err());
        drop(client_reader);
        for mut writer in [client_writer, server_writer] {
            assert!(writer.write_u8(1).await.is_err());
        }
        Ok(())
    }

    #[tokio::test]
    async fn frame_is_encrypted_and_one_flipped_bit_ends_the_connection() {
        const FRAME: &[u8] = b"price: 77.5";
        let streams = run_handshake(create_authenticator(NodeId(1), 7), SERVER_ID).await;
        let [Ok(TlsStream::Client(mut client)), Ok(mut server)] = streams else {
            panic!("the handshake failed")
        };
        let (socket, session) = client.get_mut();
        for (flipped_bits, expected) in [(0, Ok(FRAME.len())), (1, Err(io::ErrorKind::InvalidData))]
        {
            let mut record = Vec::new();
            io::Write::write_all(&mut session.writer(), FRAME).unwrap();
            session.write_tls(&mut record).unwrap();
            assert!(!record.windows(FRAME.len()).any(|window| window == FRAME));
            record[10] ^= flipped_bits;
            socket.write_all(&record).await.unwrap();
            assert_eq!(
                server
                    .read(&mut [0; 64])
                    .await
                    .map_err(|error| error.kind()),
                expected
            );
        }
    }
}
